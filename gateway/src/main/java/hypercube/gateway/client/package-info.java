/** How a program gets a session, embedded or at a gateway. */
package hypercube.gateway.client;
