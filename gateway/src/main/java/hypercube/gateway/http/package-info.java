/** The small web server on which gateways and supervisors say how they are. */
package hypercube.gateway.http;
