/** Hosts the engine's batches: with their users' rights, over the store's versions, and across the loss of a gateway. */
package hypercube.gateway.night;
