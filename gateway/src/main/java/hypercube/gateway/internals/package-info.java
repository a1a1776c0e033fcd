/**
 * All that the gateway takes from Spark's private classes, so that an upgrade has one place to look. Other packages use
 * only the plans, expressions and rows that Spark's extension points hand them.
 */
package hypercube.gateway.internals;
