package hypercube.core.reduce;

import hypercube.core.layout.KeySketch;
import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionResult.Survivors;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Foresees that a reduction would leave nearly every row, as it does of an unfiltered ring whose keys are all busy. Semi-joins
 * then remove only the few rows without any partner, and every cycle mask fills. See journal/decisions/the-nights-end.md.
 */
public final class ThinningForecast {
    private static final double NEARLY_ALL = 0.9;

    private ThinningForecast() {}

    /**
     * About what the reduction would leave, if it is known to be in vain.
     *
     * @param plan the caller knows that its atoms' filters pass every row that has its keys
     * @param sketchOf is asked only if the plan's form leaves the question open
     */
    public static Optional<ReductionResult> ifInVain(ReductionPlan plan, Function<AtomCopy, KeySketch> sketchOf) {
        List<Component> components = Component.of(plan);
        boolean hasOnlyKeys = plan.bounds().isEmpty()
                && plan.quorums().isEmpty()
                && components.size() == 1
                && plan.links().stream().flatMap(link -> link.ends().stream()).allMatch(end -> end.size() == 1);
        if (!hasOnlyKeys) {
            return Optional.empty();
        }
        double pathsRoundRing = PathForecast.pathsRoundRing(plan, new HopGraph(plan, components.get(0)), end -> {
            double keys = 1.0 + sketchOf.apply(end.atoms.get(0)).keys();
            return plan.tableRows(end.atoms) / keys;
        });
        if (pathsRoundRing < ComponentPlanner.PATHS_THAT_FILL_A_MASK) {
            return Optional.empty();
        }
        var left = new ArrayList<Survivors>();
        for (int atom = 0; atom < plan.atoms().size(); atom++) {
            long rows = plan.atoms().get(atom).tableRows();
            left.add(new Survivors(0, (long) (rows * fractionMatched(plan, atom, sketchOf)), rows));
        }
        return Optional.of(
                        new ReductionResult(left, pathsRoundRing * left.get(0).rows(), 0, 0, 0, 0))
                .filter(result -> result.rows() >= NEARLY_ALL * result.filteredRows());
    }

    private static double fractionMatched(ReductionPlan plan, int atom, Function<AtomCopy, KeySketch> sketchOf) {
        double fraction = 1;
        for (Link link : plan.links()) {
            List<KeySketch> ends = link.atoms().stream().map(sketchOf).toList();
            for (AtomCopy end : link.atoms()) {
                fraction *= end.atom() == atom ? sketchOf.apply(end).fractionMatchedIn(ends) : 1;
            }
        }
        return fraction;
    }
}
