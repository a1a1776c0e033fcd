package hypercube.core.reduce;

import hypercube.core.layout.LocalLayout.TableSummary;
import hypercube.core.layout.OrderLags;
import hypercube.core.query.Formula;
import hypercube.core.query.Formula.Extent;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far the order column of one atom can be beyond that of another in a tuple.
 *
 * <p>A query may say that each hop leaves after the one before has arrived, and within a week of the first's leaving.
 * Those bounds form no chain, since nothing in the query connects a hop's arrival with its leaving. Its table's {@link
 * OrderLags} do. They turn each bound into a difference constraint between order columns, and shortest paths through those
 * give a window to neighbours that had none, and to the hop that closes a ring.
 */
public final class OrderDistances {
    private static final double ROUNDING = 1e-14;

    /** A further bound is worth testing if it takes so much off a window. */
    private static final double LEAST_GAIN = 0.25;

    private final List<ReductionPlan.Link> links;
    private final List<TableSummary> tables;

    /** By the atom that is ahead, and then the other. */
    private final double[][] stated;

    private final double[][] shortest;

    private OrderDistances(List<ReductionPlan.Link> links, List<InequalityBound> bounds, List<TableSummary> tables) {
        this.links = links;
        this.tables = tables;
        this.stated = new double[tables.size()][tables.size()];
        Stream.of(stated).forEach(row -> Arrays.fill(row, Double.POSITIVE_INFINITY));
        for (InequalityBound bound : bounds) {
            double[] row = stated[bound.low().atom()];
            row[bound.high().atom()] = Math.min(row[bound.high().atom()], distance(bound));
        }
        this.shortest = Stream.of(stated).map(double[]::clone).toArray(double[][]::new);
        for (int round = 0; round < tables.size() && shorten(); round++) {
            // A circle of negative length has no tuples, and would otherwise be gone round for ever.
        }
    }

    /**
     * The bounds between linked atoms that follow from these and add to them.
     *
     * @param bounds which hold of every tuple that has both their atoms, linked or not
     * @param tables by atom
     */
    public static List<InequalityBound> implied(
            List<ReductionPlan.Link> links, List<InequalityBound> bounds, List<TableSummary> tables) {
        return new OrderDistances(links, bounds, tables).gains();
    }

    private double distance(InequalityBound bound) {
        Extent low = lags(bound.low().atom()).of(bound.low().formula());
        Extent high = lags(bound.high().atom()).of(bound.high().formula());
        double sizes = magnitude(bound.low()) + magnitude(bound.high()) + low.magnitude() + high.magnitude();
        double tilt = Math.abs(bound.factor() - 1) + bound.slack() * bound.factor();
        double distance = bound.offset() + high.greatest() - low.least() + (tilt + ROUNDING) * sizes;
        return tilt < 1e-9 && Double.isFinite(distance) ? roundedUp(distance) : Double.POSITIVE_INFINITY;
    }

    /** A path may lead through an end of a link at which it starts or stops, since a tuple then has one of that end's atoms. */
    private boolean shorten() {
        boolean hasChanged = false;
        for (ReductionPlan.Link link : links) {
            for (List<AtomCopy> middle : link.ends()) {
                for (int near : atomsBeside(link, middle)) {
                    for (int far = 0; far < shortest.length; far++) {
                        hasChanged |= shorten(near, middle, far) | shorten(far, middle, near);
                    }
                }
            }
        }
        return hasChanged;
    }

    private boolean shorten(int from, List<AtomCopy> alternatives, int to) {
        double longest = Double.NEGATIVE_INFINITY;
        for (AtomCopy middle : alternatives) {
            longest = Math.max(longest, roundedUp(shortest[from][middle.atom()] + shortest[middle.atom()][to]));
        }
        boolean isShorter = from != to && !alternatives.isEmpty() && longest < shortest[from][to];
        shortest[from][to] = isShorter ? longest : shortest[from][to];
        return isShorter;
    }

    private List<InequalityBound> gains() {
        List<InequalityBound> gains = new ArrayList<>();
        for (ReductionPlan.Link link : links) {
            for (List<AtomCopy> end : link.ends()) {
                for (int behind : atomsBeside(link, end)) {
                    end.stream()
                            .map(AtomCopy::atom)
                            .filter(ahead -> gains(ahead, behind))
                            .map(ahead -> new InequalityBound(
                                    order(ahead), order(behind), 1, shortest[ahead][behind], ROUNDING))
                            .forEach(gains::add);
                }
            }
        }
        return gains.stream().distinct().toList();
    }

    private boolean gains(int ahead, int behind) {
        if (!Double.isFinite(shortest[ahead][behind])) {
            return false;
        }
        double known = Math.min(stated[ahead][behind], farthest(ahead, behind));
        double window = known + Math.min(shortest[behind][ahead], farthest(behind, ahead));
        return known - shortest[ahead][behind] > LEAST_GAIN * Math.max(0, window);
    }

    /** What the tables' extremes allow. */
    private double farthest(int ahead, int behind) {
        return extent(order(ahead)).greatest() - extent(order(behind)).least();
    }

    private static int[] atomsBeside(ReductionPlan.Link link, List<AtomCopy> end) {
        return link.atoms().stream()
                .filter(rows -> !end.contains(rows))
                .mapToInt(AtomCopy::atom)
                .toArray();
    }

    private Measure order(int atom) {
        return new Measure("", atom, new Formula.Read(lags(atom).orderColumn(), false), false);
    }

    private OrderLags lags(int atom) {
        return tables.get(atom).lags();
    }

    private Extent extent(Measure measure) {
        return tables.get(measure.atom()).extent(measure.formula());
    }

    private double magnitude(Measure measure) {
        return extent(measure).magnitude();
    }

    private static double roundedUp(double distance) {
        return distance + ROUNDING * Math.abs(distance);
    }
}
