/** Which of a cluster's gateways is active. The others are standbys, and one of them takes over when it is lost. */
package hypercube.gateway.leadership;
