package hypercube.spark.fuzz;

/** The ways in which a case may pass without meeting every check. A bug could hide in any, so each has a cap. */
enum Excuse {
    SHARED_ERROR("stock Spark fails too", 0.005),
    ERROR_MISSED_BY_SPARK("stock Spark misses the error by a bug of its own", 0.0005),
    ORACLE_OVERFLOWS("decided by Spark without ANSI's errors, as it overflows", 0.0005),
    ORACLE_ROUNDS("decided by Spark with the mends, as it rounds a decimal without them", 0.005),
    BELOW_A_CEILING("moved less than an estimate that is only a ceiling", 0.03),
    STOPPED_EARLY("shuffled less than the estimate, as Spark stopped reading", 0.03);

    /** A short run may meet a few by chance. */
    private static final int ALWAYS_ALLOWED = 2;

    /** Its name in the tally. */
    final String words;

    private final double mostOfAllCases;

    Excuse(String words, double mostOfAllCases) {
        this.words = words;
        this.mostOfAllCases = mostOfAllCases;
    }

    int cap(int cases) {
        return ALWAYS_ALLOWED + (int) (mostOfAllCases * cases);
    }
}
