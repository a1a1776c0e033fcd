/** The procedures of docs/reference/sql.md, and what installs them in a session. */
package hypercube.gateway.sql;
