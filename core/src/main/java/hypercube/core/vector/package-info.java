/**
 * What the vector operators have in common: batches of rows whose columns are read only when they are needed, and the
 * contracts of an operator and of an expression. The operators and the kernels are in the packages below.
 */
package hypercube.core.vector;
