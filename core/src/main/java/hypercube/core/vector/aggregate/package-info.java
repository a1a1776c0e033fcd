/** Grouping rows and aggregating each group. Neither the results nor their order depend on how much memory there is. */
package hypercube.core.vector.aggregate;
