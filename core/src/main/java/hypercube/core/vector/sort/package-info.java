/** Stable sorting of rows in memory or through scratch files, and the first rows of an order. */
package hypercube.core.vector.sort;
