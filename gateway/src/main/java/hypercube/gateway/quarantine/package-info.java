/**
 * Keeps a query that has crashed one gateway away from the others.
 *
 * <p>A crash does not say which of the running queries caused it, so all of them become <em>suspects</em>. The other
 * gateways refuse a suspect, and the one that crashed gives it a <em>trial</em>: it runs it with nothing beside it. A
 * suspect that completes is free again. One that crashes the gateway in its trial is a <em>culprit</em>, which every
 * gateway refuses.
 */
package hypercube.gateway.quarantine;
