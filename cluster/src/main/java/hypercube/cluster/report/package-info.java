/** What supervisors tell each other and the operator, and how they are asked. */
package hypercube.cluster.report;
