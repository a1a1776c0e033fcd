package hypercube.core.route;

import java.io.Serializable;
import java.util.List;

/**
 * The function from a row to its tiles. It is pure, so every attempt of a mapper writes the same tiles.
 *
 * <p>The grid's points each join one tile of each atom. An output tuple has exactly one owner because, along each
 * dimension, its rows have exactly one coordinate in common: see {@link RoutingAxis}.
 */
public record TileRouting(List<RoutingGroup> groups, int tiles) implements Serializable {}
