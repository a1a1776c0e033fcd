/** Hashing, comparing and numbering the keys of joins, groups, sorts and windows. */
package hypercube.core.vector.keys;
