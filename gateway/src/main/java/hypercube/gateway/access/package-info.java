/** Who may do what: the users, and the lists of what an analyst may send. */
package hypercube.gateway.access;
