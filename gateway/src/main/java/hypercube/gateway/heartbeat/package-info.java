/** Notices an executor that has fallen silent or cannot write, and has everybody stop waiting for it. */
package hypercube.gateway.heartbeat;
