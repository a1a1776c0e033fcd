package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Cases.SEEDS_PER_DATABASE;

import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.Verdict.Failed;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;

/** Runs the cases of a range of seeds against the oracles, and prints a small reproduction of each kind of failure. */
public final class Fuzzer {
    static final int REPRODUCTIONS_PER_KIND = Integer.getInteger("fuzz.reproductions", 1);
    private static final int EXECUTOR_HEAP_MIB = 1536;
    static final int MINUTES_TO_HANG = 5;

    /** Tasks over a few hundred rows do not repay the optimising compiler or a parallel collector. */
    private static final String EXECUTOR_OPTIONS =
            "-XX:TieredStopAtLevel=1 -XX:ReservedCodeCacheSize=240m -XX:+UseSerialGC";

    private final FuzzTally tally = new FuzzTally();
    private final ScheduledThreadPoolExecutor alarms = new ScheduledThreadPoolExecutor(1);
    private final SparkSession spark;
    private final AtomicLong nextDatabase;
    private final long first;
    private final long end;
    private final int databaseStep;

    private Fuzzer(SparkSession spark, long first, long count, int databaseStep) {
        this.databaseStep = databaseStep;
        this.spark = spark;
        this.first = first;
        this.end = first + count;
        this.nextDatabase = new AtomicLong(first / SEEDS_PER_DATABASE);
        alarms.setRemoveOnCancelPolicy(true);
    }

    /** Exits with 0 only if the run {@linkplain FuzzTally#objections passes}. */
    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 3 && arguments.length != 5) {
            System.err.println("Usage: Fuzzer FIRST-SEED COUNT THREADS [EXECUTORS CORES-OF-EACH]");
            System.exit(2);
        }
        int[] numbers = Stream.of(arguments).mapToInt(Integer::parseInt).toArray();
        List<String> objections;
        try (var spark = numbers.length == 3 ? LocalSpark.session() : cluster(numbers[3], numbers[4])) {
            objections = run(spark, numbers[0], numbers[1], numbers[2]).objections();
        }
        System.out.println(objections.isEmpty() ? "PASSED" : "FAILED: " + objections);
        System.exit(objections.isEmpty() ? 0 : 1);
    }

    static SparkSession cluster(int executors, int cores) throws IOException {
        return LocalSpark.cluster(
                executors, cores, EXECUTOR_HEAP_MIB, Map.of("spark.executor.extraJavaOptions", EXECUTOR_OPTIONS));
    }

    /** @param threads how many cases run side by side */
    static FuzzTally run(SparkSession spark, long first, long count, int threads)
            throws InterruptedException, ExecutionException {
        return run(new Fuzzer(spark, first, count, 1), threads);
    }

    /** Runs only the seeds that draw a single block, which alone have the awkward types and a fixed number of rounds. */
    static FuzzTally runSingleBlocks(SparkSession spark, long first, long count, int threads)
            throws InterruptedException, ExecutionException {
        if (first % (Cases.BLOCK_PERIOD * SEEDS_PER_DATABASE) != 0) {
            throw new IllegalArgumentException("The seed " + first + " does not begin a database of single blocks.");
        }
        return run(new Fuzzer(spark, first, count * Cases.BLOCK_PERIOD, Cases.BLOCK_PERIOD), threads);
    }

    private static FuzzTally run(Fuzzer fuzzer, int threads) throws InterruptedException, ExecutionException {
        var pool = Executors.newFixedThreadPool(threads);
        try {
            List<Callable<Void>> workers = Collections.nCopies(threads, fuzzer::work);
            for (var worker : pool.invokeAll(workers)) worker.get();
            System.out.printf("Seeds %d to %d: %s%n", fuzzer.first, fuzzer.end - 1, fuzzer.tally);
            return fuzzer.tally;
        } finally {
            pool.shutdownNow();
            fuzzer.alarms.shutdownNow();
        }
    }

    private Void work() throws SQLException, IOException {
        try (var engines = new Engines(spark)) {
            for (long number; (number = nextDatabase.getAndAdd(databaseStep)) * SEEDS_PER_DATABASE < end; ) {
                var cases = new Cases(engines, number);
                long start = number * SEEDS_PER_DATABASE;
                for (long seed = Math.max(first, start); seed < Math.min(end, start + SEEDS_PER_DATABASE); seed++) {
                    record(new Court(engines), seed, cases.draw(seed));
                }
            }
        }
        return null;
    }

    private void record(Court court, long seed, Case trial) throws SQLException {
        var verdict = hearOrInterrupt(court, seed, trial);
        int alike = tally.record("Seed " + seed, trial, verdict);
        if (verdict instanceof Failed failed && alike <= REPRODUCTIONS_PER_KIND) reproduce(court, seed, trial, failed);
    }

    /** A case that hangs is named at once, since a deadlock may not yield to the interruption. */
    private Verdict hearOrInterrupt(Court court, long seed, Case trial) throws SQLException {
        var worker = Thread.currentThread();
        Runnable interrupt = () -> {
            tally.count(FuzzTally.FAILED);
            System.out.printf(
                    "Seed %d failed: it hangs%n%s%n", seed, trial.query().sql());
            Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(true, true))
                    .forEach(System.out::print);
            worker.interrupt();
        };
        var alarm = alarms.schedule(interrupt, MINUTES_TO_HANG, TimeUnit.MINUTES);
        try {
            return court.hear(trial);
        } finally {
            alarm.cancel(false);
        }
    }

    static void reproduce(Court court, long seed, Case trial, Failed failure) {
        if (Database.LARGEST_TABLE > 1000) {
            System.out.printf("== Seed %d ran with %s%n", seed, trial.settings());
            return;
        }
        var latest = new Failed[] {failure};
        var small = Shrinker.shrink(trial, candidate -> {
            try {
                court.engines().load(candidate.database());
                if (Check.of(court.engines(), candidate.query()).isAffordable()
                        && court.hear(candidate) instanceof Failed again
                        && again.kind().equals(failure.kind())) {
                    latest[0] = again;
                    return true;
                }
                return false;
            } catch (SQLException e) {
                throw new IllegalStateException(e);
            }
        });
        System.out.printf(
                "%n== Seed %d, shrunk: %s%n%s%n%s==%n", seed, failure.kind(), latest[0].detail(), small.script());
    }
}
