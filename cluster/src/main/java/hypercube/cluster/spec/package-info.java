/** What a cluster is made of: the cluster file, and the machines, roles, ports and folders that it describes. */
package hypercube.cluster.spec;
