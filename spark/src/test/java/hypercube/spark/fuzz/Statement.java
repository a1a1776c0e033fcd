package hypercube.spark.fuzz;

/** A query of either grammar: one block over awkward types, or many constructs nested over plain ones. */
sealed interface Statement permits Query, NestedQuery {
    /** In Spark's dialect. */
    String sql();
}
