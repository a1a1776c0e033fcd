package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.Band;
import java.util.List;

/** Something that the planner gives one share to. */
sealed interface GridDimension {
    /** One for each coordinate that this adds to the grid. */
    List<String> names(JoinQuery query);

    /** One variable, or the several that a fold ties to the same share and the same buckets. */
    record Keys(List<Integer> variables) implements GridDimension {
        @Override
        public List<String> names(JoinQuery query) {
            return variables.stream().map(query.variables()::get).toList();
        }
    }

    record Bands(Band band) implements GridDimension {
        @Override
        public List<String> names(JoinQuery query) {
            return List.of("band of " + band.anchor().name());
        }
    }

    record Scatter(int atom) implements GridDimension {
        @Override
        public List<String> names(JoinQuery query) {
            return List.of("rows of " + query.atom(atom).name());
        }
    }
}
