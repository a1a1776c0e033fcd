/** Authenticates and encrypts the connections of a secure cluster's HDFS, through the hooks that Hadoop has. */
package hypercube.cluster.hdfs;
