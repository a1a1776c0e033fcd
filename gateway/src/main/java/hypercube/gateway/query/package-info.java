/** A query's way through a gateway: admission, progress, limits and audit. */
package hypercube.gateway.query;
