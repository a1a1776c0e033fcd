/**
 * The kernels: expressions that compute a whole batch in a tight loop over its words. A kernel handles the ordinary
 * values only, and leaves a batch with any other to the host, whose own evaluation decides every error.
 */
package hypercube.core.vector.expression;
