/** Window functions over rows that come partition by partition, each in its window's order. */
package hypercube.core.vector.window;
