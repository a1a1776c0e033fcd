/** Batches on their way from one task to another: how they are split by partition, packed and unpacked. */
package hypercube.core.vector.exchange;
