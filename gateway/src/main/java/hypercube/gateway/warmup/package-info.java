/** What new gateways and executors do while they are idle, so that their first real work is not slow. */
package hypercube.gateway.warmup;
