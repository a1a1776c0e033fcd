/** The operators that hand each batch on as it comes, and keep no rows. */
package hypercube.core.vector.stream;
