package hypercube.spark.fuzz;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** How many of a run's cases agreed, failed and had each trait. Any thread may count. */
final class FuzzTally {
    static final String QUERIES = "queries";
    static final String FAILED = "failed";

    private static final double LEAST_SHARE_IN_THE_CUBE = 0.9;

    private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

    /** Returns the new count. */
    int count(String trait) {
        return counts.merge(trait, 1, Integer::sum);
    }

    /** Why the run does not pass. Empty answers, fallbacks and excuses are easy ways to agree, so too many count too. */
    List<String> objections() {
        var objections = new ArrayList<String>();
        if (of(FAILED) > 0) objections.add(of(FAILED) + " cases failed");
        if (of(Court.NOT_EMPTY) < of(QUERIES) / 2) objections.add("most cases gave no rows");
        if (shareInTheCube() < LEAST_SHARE_IN_THE_CUBE) objections.add("too many inner joins were left to Spark");
        for (Excuse excuse : Excuse.values()) {
            if (of(excuse.words) > excuse.cap(of(QUERIES))) objections.add("too often, " + excuse.words);
        }
        return objections;
    }

    @Override
    public String toString() {
        return "%s; %.1f%% of the inner-join blocks ran in the cube".formatted(counts, 100 * shareInTheCube());
    }

    private double shareInTheCube() {
        return (double) of(Court.IN_THE_CUBE) / (of(Court.IN_THE_CUBE) + of(Court.LEFT_TO_SPARK));
    }

    int of(String trait) {
        return counts.getOrDefault(trait, 0);
    }
}
