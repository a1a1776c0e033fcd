package hypercube.spark.fuzz;

/**
 * A column's type, as the expression that makes a value of it from text: {@code $} stands for the text.
 *
 * @param exact whether equal values are identical, unlike 0.0 and -0.0, so that it is no matter which one a group or a
 *     minimum keeps
 */
record Type(String spark, String duckDb, boolean exact) {
    static final Type INT = exact("INT");
    static final Type BIGINT = exact("BIGINT");
    static final Type STRING = exact("STRING");
    static final Type DATE = exact("DATE");
    static final Type TIMESTAMP = new Type("CAST($ AS TIMESTAMP)", "CAST($ AS TIMESTAMPTZ)", true);
    static final Type TIMESTAMP_NTZ = new Type("CAST($ AS TIMESTAMP_NTZ)", "CAST($ AS TIMESTAMP)", true);
    static final Type FLOAT = new Type("CAST($ AS FLOAT)", "CAST($ AS FLOAT)", false);
    static final Type DOUBLE = new Type("CAST($ AS DOUBLE)", "CAST($ AS DOUBLE)", false);

    static Type exact(String name) {
        return new Type("CAST($ AS " + name + ")", "CAST($ AS " + name + ")", true);
    }

    static Type decimal(int precision, int scale) {
        return exact("DECIMAL(%d, %d)".formatted(precision, scale));
    }
}
