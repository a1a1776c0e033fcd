/**
 * Runs nights inside the driver. {@code NightRegistry} accepts them and takes them over, and {@code BatchRunner} takes each
 * to its end, with a {@code BatchEngine} for its queries and a {@code NightFolder} for its log and results.
 */
package hypercube.gateway.night;
