/** The gateway's process: Spark Connect behind TLS and tokens. */
package hypercube.gateway.server;
