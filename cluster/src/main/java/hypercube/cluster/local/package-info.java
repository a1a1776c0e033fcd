/** A whole cluster on one computer. Each of its machines is a real node, with its own loopback address and folder. */
package hypercube.cluster.local;
