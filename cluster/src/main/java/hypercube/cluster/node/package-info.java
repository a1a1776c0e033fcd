/** One machine's supervisor: it starts the daemons, restarts those that die or hang, and answers for them. */
package hypercube.cluster.node;
