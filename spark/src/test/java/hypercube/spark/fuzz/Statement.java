package hypercube.spark.fuzz;

import java.util.Map;

/** A query of either grammar: one block over awkward types, or many constructs nested over plain ones. */
sealed interface Statement permits Query, NestedQuery {
    /** In Spark's dialect. */
    String sql();

    /** The temporary views that it reads, as in {@link Syntax#views}. */
    default Map<String, String> views() {
        return Map.of();
    }

    default boolean reads(Table table) {
        return (sql() + views().values()).contains(table.name());
    }
}
