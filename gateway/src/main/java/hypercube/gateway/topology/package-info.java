/** Which hosts share a rack. HDFS's daemons read it too, so it needs nothing of Spark. */
package hypercube.gateway.topology;
