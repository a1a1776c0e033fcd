package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.Band;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Lists the {@link GridScheme}s that are worth searching for one query. */
final class GridSchemeEnumerator {
    private final JoinQuery query;
    private final List<Band> bands;
    private final GridScheme separate;
    private final List<GridScheme> folded;

    GridSchemeEnumerator(RelationStatistics statistics, List<Band> bands) {
        this.query = statistics.query();
        this.bands = bands;
        this.separate = GridScheme.separate(query, dimensions(variable -> true));
        this.folded = FoldSymmetry.of(query).stream().flatMap(this::folds).toList();
    }

    /** The textbook's scheme, in which each atom is routed separately, with bands added. */
    GridScheme separate() {
        return separate;
    }

    List<GridScheme> folded() {
        return folded;
    }

    /** Atoms of one source may be routed alike once unused variables are left out: all of them, or those unused here. */
    List<GridScheme> merged(ShareAssignment unmerged) {
        IntPredicate used = variable -> {
            int dimension = separate.dimensions().indexOf(new GridDimension.Keys(List.of(variable)));
            return dimension >= 0 && unmerged.shares()[dimension] > 1;
        };
        return Stream.of(dimensions(variable -> false), dimensions(used))
                .distinct()
                .map(dimensions -> GridScheme.merged(query, dimensions, 0))
                .filter(scheme -> scheme.atomGroups().size() < query.size())
                .toList();
    }

    /**
     * Where every hop of a ring has the same lookups, their keys are alike too. Folding them would make too many points,
     * and hashing them apart would part the hops. So one more scheme hashes only the ring, and copies the lookups.
     */
    private Stream<GridScheme> folds(FoldSymmetry symmetry) {
        GridScheme whole = fold(symmetry, variable -> !symmetry.variables().contains(variable));
        List<Integer> inner = symmetry.inner(query);
        return inner.isEmpty() || inner.size() == query.variables().size()
                ? Stream.of(whole)
                : Stream.of(whole, fold(new FoldSymmetry(symmetry.core(), inner), variable -> false));
    }

    /** @param hashed the variables that get dimensions of their own */
    private GridScheme fold(FoldSymmetry symmetry, IntPredicate hashed) {
        List<GridDimension> dimensions = new ArrayList<>(List.of(new GridDimension.Keys(symmetry.variables())));
        dimensions.addAll(dimensions(hashed));
        // A band that parts the core's atoms would keep them from sharing tiles.
        dimensions.removeIf(dimension -> dimension instanceof GridDimension.Bands some
                && (some.band().atoms() & symmetry.core()) != symmetry.core());
        return GridScheme.merged(query, dimensions, symmetry.core());
    }

    private List<GridDimension> dimensions(IntPredicate hashed) {
        List<GridDimension> dimensions = new ArrayList<>();
        bands.forEach(band -> dimensions.add(new GridDimension.Bands(band)));
        IntStream.range(0, query.variables().size())
                .filter(hashed)
                .forEach(variable -> dimensions.add(new GridDimension.Keys(List.of(variable))));
        IntStream.range(0, query.size())
                .filter(atom -> query.atom(atom).keys().isEmpty())
                .forEach(atom -> dimensions.add(new GridDimension.Scatter(atom)));
        return dimensions;
    }
}
