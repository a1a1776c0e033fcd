/** Where the vector operators keep rows: in memory that they have reserved, or else in scratch files with checksums. */
package hypercube.core.vector.spill;
