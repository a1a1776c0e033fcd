package hypercube.spark.fuzz;

import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.Verdict.Agreed;
import hypercube.spark.fuzz.Verdict.Failed;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/** Runs the cases of a range of seeds against the oracles, and prints a small reproduction of each kind of failure. */
final class Fuzzer {
    static final String AGREED = "agreed";
    static final String FAILED = "failed";

    /** Loading tables costs as much as several queries, so neighbouring seeds share a database. */
    private static final int SEEDS_PER_DATABASE = 20;

    private static final int REPRODUCTIONS_PER_KIND = Integer.getInteger("fuzz.reproductions", 1);
    private static final int SEEDS_PER_PROGRESS_LINE = 250;

    private final Map<String, Integer> tally = new ConcurrentSkipListMap<>();
    private final AtomicLong nextDatabase;
    private final long first;
    private final long end;

    private Fuzzer(long first, long count) {
        this.first = first;
        this.end = first + count;
        this.nextDatabase = new AtomicLong(first / SEEDS_PER_DATABASE);
    }

    /** Returns how many cases agreed, failed and had each trait. */
    static Map<String, Integer> run(long first, long count) throws InterruptedException, ExecutionException {
        var fuzzer = new Fuzzer(first, count);
        var threads = Executors.newFixedThreadPool(LocalSpark.CORES);
        try {
            List<Callable<Void>> workers = Collections.nCopies(LocalSpark.CORES, fuzzer::work);
            for (var worker : threads.invokeAll(workers)) worker.get();
            return fuzzer.tally;
        } finally {
            threads.shutdownNow();
        }
    }

    private Void work() throws SQLException, IOException {
        try (var court = new Court()) {
            for (long start; (start = nextDatabase.getAndIncrement() * SEEDS_PER_DATABASE) < end; ) {
                var database = Database.draw(new Dice(~start));
                for (long seed = Math.max(first, start); seed < Math.min(end, start + SEEDS_PER_DATABASE); seed++) {
                    record(court, seed, drawWorthwhile(court, new Dice(seed), database));
                }
            }
        }
        return null;
    }

    /** Most random joins are empty or huge, and neither kind tells much. */
    private static Case drawWorthwhile(Court court, Dice dice, Database database) throws SQLException, IOException {
        while (true) {
            var trial = Case.draw(dice, database);
            var join = trial.query().join();
            var size = court.size(database, join);
            if (size.isEmpty() && trial.wrapsOnOverflow()) {
                size = court.size(database, join.withConditions(join.keys(), List.of()));
            }
            int rows = size.orElse(Integer.MAX_VALUE);
            if (rows == 0 ? dice.chance(0.15) : rows <= Court.MOST_ROWS) return trial;
        }
    }

    private void record(Court court, long seed, Case trial) throws SQLException, IOException {
        var verdict = court.hear(trial);
        if (verdict instanceof Agreed agreed) {
            count(AGREED);
            agreed.traits().forEach(this::count);
        } else if (verdict instanceof Failed failed) {
            count(FAILED);
            System.out.printf("Seed %d failed: %s%n%s%n", seed, failed.kind(), failed.detail());
            if (count(FAILED + ": " + failed.kind()) <= REPRODUCTIONS_PER_KIND) reproduce(court, seed, trial, failed);
        } else {
            count("undefined");
        }
        if (count("queries") % SEEDS_PER_PROGRESS_LINE == 0) System.out.println(tally);
    }

    private static void reproduce(Court court, long seed, Case trial, Failed failure) {
        if (Database.LARGEST_TABLE > 1000) {
            System.out.printf(
                    "== Seed %d: %s%n%s%n%s%n==%n",
                    seed, failure.detail(), trial.settings(), trial.query().sql());
            return;
        }
        var latest = new Failed[] {failure};
        var small = Shrinker.shrink(trial, candidate -> {
            try {
                boolean affordable =
                        court.size(candidate.database(), candidate.query().join())
                                        .orElse(0)
                                <= Court.MOST_ROWS;
                if (affordable
                        && court.hear(candidate) instanceof Failed again
                        && again.kind().equals(failure.kind())) {
                    latest[0] = again;
                    return true;
                }
                return false;
            } catch (SQLException | IOException e) {
                throw new IllegalStateException(e);
            }
        });
        System.out.printf(
                "%n== Seed %d, shrunk: %s%n%s%n%s==%n", seed, failure.kind(), latest[0].detail(), small.script());
    }

    private int count(String trait) {
        return tally.merge(trait, 1, Integer::sum);
    }
}
