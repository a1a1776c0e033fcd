/** The procedures of docs/sql.md, and what installs them in a session. */
package hypercube.gateway.sql;
