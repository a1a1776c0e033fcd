/** Tells clients that their connection is gone, where the gateway could not close it. */
package hypercube.gateway.connections;
