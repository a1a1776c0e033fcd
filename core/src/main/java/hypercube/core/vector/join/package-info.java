/** Joins of two inputs within one task, by hash on their keys and by binary search on their inequalities. */
package hypercube.core.vector.join;
