/** Which of a cluster's gateways is the active one. It has all the executors, and the others stand by. */
package hypercube.gateway.leadership;
