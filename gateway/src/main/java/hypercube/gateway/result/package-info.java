/** A result's way from the last tasks to a folder or a client. */
package hypercube.gateway.result;
