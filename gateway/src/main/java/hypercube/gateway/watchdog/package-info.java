/** Notices that a gateway has stopped scheduling, records its state, and ends it so that it is restarted. */
package hypercube.gateway.watchdog;
