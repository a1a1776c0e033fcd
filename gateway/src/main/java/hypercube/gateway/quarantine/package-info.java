/**
 * Keeps a query from crashing one gateway after another.
 *
 * <p>A crash does not say which of the running queries caused it, so all of them become <em>suspects</em>. The active
 * gateway gives a suspect a <em>trial</em>: it runs it with nothing beside it, when no night is running and a standby is
 * ready. A suspect that completes is free again. One that crashes the gateway in its trial is a <em>culprit</em>, which
 * every gateway refuses.
 */
package hypercube.gateway.quarantine;
