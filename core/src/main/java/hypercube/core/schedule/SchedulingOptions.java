package hypercube.core.schedule;

/**
 * What the host decides about a round before it is scheduled.
 *
 * @param slots how many tasks could usefully run at once
 * @param machines how many the grid was laid out for
 * @param breakableShare how much of a group comes from one executor, if that takes long enough for its loss to break
 *     the fetch off. What had come is then fetched again
 * @param hasFullReserve whether the estimate must pay for fetching every row twice, however well the cells are spread
 * @param rereadRows the input rows that cross the network if one executor's splits must be mapped again
 */
public record SchedulingOptions(
        int slicesPerCell, int slots, int machines, double breakableShare, boolean hasFullReserve, long rereadRows) {}
