/** Each kind of daemon: when it may start, what must be done first, and how to tell that it is well. */
package hypercube.cluster.daemon;
