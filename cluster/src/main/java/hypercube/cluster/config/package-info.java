/**
 * Turns a cluster's specification into what one machine's daemons read: their settings, their sizes and their command
 * lines.
 */
package hypercube.cluster.config;
