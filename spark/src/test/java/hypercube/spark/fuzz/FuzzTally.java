package hypercube.spark.fuzz;

import hypercube.spark.fuzz.Verdict.Agreed;
import hypercube.spark.fuzz.Verdict.Failed;
import hypercube.spark.fuzz.Verdict.MissedBySpark;
import hypercube.spark.fuzz.Verdict.Shared;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;

/** How many of a run's cases agreed, failed and had each trait. Any thread may count. */
final class FuzzTally {
    static final String QUERIES = "queries";
    static final String FAILED = "failed";

    private static final int CASES_PER_PROGRESS_LINE = 250;
    private static final double LEAST_SHARE_IN_THE_CUBE = 0.9;

    private final Map<String, Integer> counts = new ConcurrentSkipListMap<>();

    /** Returns the new count. */
    int count(String trait) {
        return counts.merge(trait, 1, Integer::sum);
    }

    /** Counts a case, and prints it unless it agreed. Returns how many cases have failed as this one has. */
    int record(String name, Case trial, Verdict verdict) {
        int alike = 0;
        if (verdict instanceof Agreed agreed) {
            count("agreed");
            agreed.traits().forEach(this::count);
        } else if (verdict instanceof Shared shared) {
            count(Excuse.SHARED_ERROR.words);
            count(Excuse.SHARED_ERROR.words + ": " + shared.error());
            System.out.printf("%s raises %s, as stock Spark does%n%s", name, shared.error(), trial.statements());
        } else if (verdict instanceof MissedBySpark missed) {
            count(Excuse.ERROR_MISSED_BY_SPARK.words);
            System.out.printf("%s raises %s where stock Spark has dropped the bad row%n", name, missed.error());
        } else if (verdict instanceof Failed failed) {
            count(FAILED);
            System.out.printf("%s failed: %s%n%s%n%s", name, failed.kind(), failed.detail(), trial.statements());
            alike = count(FAILED + ": " + failed.kind());
        }
        if (count(QUERIES) % CASES_PER_PROGRESS_LINE == 0) System.out.println(this);
        return alike;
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
