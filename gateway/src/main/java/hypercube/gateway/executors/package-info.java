/** How gateways share the cluster's executors. */
package hypercube.gateway.executors;
