/**
 * The layout: copies of a version's tables in the executors' memory and mapped files, each hash-partitioned into shards and
 * grouped by one join key. All the rows that meet at a key are then in one shard.
 * It is a cache, and no answer depends on it.
 */
package hypercube.core.layout;
