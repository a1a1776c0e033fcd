/**
 * Semi-join reduction over a layout, after Yannakakis: finds out cheaply which rows can be in an answer, so that only
 * those are shuffled.
 *
 * <p>It is only a filter. The join tests every condition again, so keeping a row is always safe, and the one bug that
 * matters here is to drop a row wrongly.
 */
package hypercube.core.reduce;
