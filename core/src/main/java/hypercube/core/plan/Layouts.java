package hypercube.core.plan;

import hypercube.core.query.Query;
import hypercube.core.route.Band;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The layouts worth searching for one query. */
final class Layouts {
    private final Query query;
    private final List<Band> bands;
    private final Layout separate;
    private final List<Layout> folded;

    Layouts(Facts facts, List<Band> bands) {
        this.query = facts.query();
        this.bands = bands;
        this.separate = Layout.separate(query, dimensions(variable -> true));
        this.folded = Symmetry.of(query).stream().map(this::fold).toList();
    }

    /** The textbook's, with bands. */
    Layout separate() {
        return separate;
    }

    List<Layout> folded() {
        return folded;
    }

    /** Atoms of one source may be routed alike once unused variables are left out: all of them, or those unused here. */
    List<Layout> merged(Shares unmerged) {
        IntPredicate used = variable -> {
            int dimension = separate.dimensions().indexOf(new Dimension.Keys(List.of(variable)));
            return dimension >= 0 && unmerged.shares()[dimension] > 1;
        };
        return Stream.of(dimensions(variable -> false), dimensions(used))
                .distinct()
                .map(dimensions -> Layout.merged(query, dimensions, 0))
                .filter(layout -> layout.parties().size() < query.size())
                .toList();
    }

    private Layout fold(Symmetry symmetry) {
        List<Dimension> dimensions = new ArrayList<>(List.of(new Dimension.Keys(symmetry.variables())));
        dimensions.addAll(dimensions(variable -> !symmetry.variables().contains(variable)));
        // A band that parts the core's atoms would keep them from sharing tiles.
        dimensions.removeIf(dimension -> dimension instanceof Dimension.Bands some
                && (some.band().atoms() & symmetry.core()) != symmetry.core());
        return Layout.merged(query, dimensions, symmetry.core());
    }

    private List<Dimension> dimensions(IntPredicate hashed) {
        List<Dimension> dimensions = new ArrayList<>();
        bands.forEach(band -> dimensions.add(new Dimension.Bands(band)));
        IntStream.range(0, query.variables().size())
                .filter(hashed)
                .forEach(variable -> dimensions.add(new Dimension.Keys(List.of(variable))));
        IntStream.range(0, query.size())
                .filter(atom -> query.atom(atom).keys().isEmpty())
                .forEach(atom -> dimensions.add(new Dimension.Spread(atom)));
        return dimensions;
    }
}
