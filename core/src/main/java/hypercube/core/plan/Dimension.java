package hypercube.core.plan;

import hypercube.core.query.Query;
import hypercube.core.route.Band;
import java.util.List;

/** Something that the planner gives one share to. */
sealed interface Dimension {
    /** One for each coordinate that this adds to the grid. */
    List<String> names(Query query);

    /** One variable, or the several that a fold ties to the same share and the same buckets. */
    record Keys(List<Integer> variables) implements Dimension {
        @Override
        public List<String> names(Query query) {
            return variables.stream().map(query.variables()::get).toList();
        }
    }

    record Bands(Band band) implements Dimension {
        @Override
        public List<String> names(Query query) {
            return List.of("band of " + band.anchor().name());
        }
    }

    record Spread(int atom) implements Dimension {
        @Override
        public List<String> names(Query query) {
            return List.of("rows of " + query.atom(atom).name());
        }
    }
}
