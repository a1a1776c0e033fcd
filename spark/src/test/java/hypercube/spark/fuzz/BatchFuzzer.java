package hypercube.spark.fuzz;

import hypercube.spark.ExecutorProcesses;
import hypercube.spark.Hypercube;
import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.Cases.Grammar;
import hypercube.spark.fuzz.Verdict.Failed;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;

/**
 * Runs whole batches of related queries, side by side and with reduction forced on. A seed names a database and a few
 * batches, between which its tables grow. An executor is killed under some.
 */
public final class BatchFuzzer {
    private static final int BATCHES_PER_SEED = 3;
    private static final int QUERIES_PER_BATCH = 40;

    /** One seed in so many has nested queries over plain types. The others have blocks over the awkward ones. */
    private static final int NESTED_PERIOD = 5;

    /** One seed in so many loses an executor. A new one takes as long to start as a hundred queries to run. */
    private static final int LOSS_PERIOD = 6;

    /** A driver keeps no more layouts than this. */
    private static final int BATCHES_AT_ONCE = 2;

    private final FuzzTally tally = new FuzzTally();
    private final SparkSession cluster;
    private final boolean isLayered;
    private final ExecutorProcesses executors;
    private final Set<String> killed = ConcurrentHashMap.newKeySet();
    private final ExecutorService analysts;

    private BatchFuzzer(SparkSession cluster, boolean isLayered, ExecutorService analysts) {
        this.isLayered = isLayered;
        this.cluster = cluster;
        this.executors = new ExecutorProcesses(cluster);
        this.analysts = analysts;
    }

    /** Exits with 0 only if the run {@linkplain #objections passes}. */
    public static void main(String[] arguments) throws Exception {
        if (arguments.length != 4 && arguments.length != 6) {
            System.err.println("Usage: BatchFuzzer batches|layered FIRST-SEED COUNT THREADS [EXECUTORS CORES-OF-EACH]");
            System.exit(2);
        }
        int[] numbers = Stream.of(arguments).skip(1).mapToInt(Integer::parseInt).toArray();
        List<String> objections;
        try (var cluster = numbers.length == 3 ? LocalSpark.session() : Fuzzer.cluster(numbers[3], numbers[4])) {
            objections = arguments[0].equals("layered")
                    ? ReductionCoverage.objections(runLayered(cluster, numbers[0], numbers[1], numbers[2]))
                    : objections(run(cluster, numbers[0], numbers[1], numbers[2]));
        }
        System.out.println(objections.isEmpty() ? "PASSED" : "FAILED: " + objections);
        System.exit(objections.isEmpty() ? 0 : 1);
    }

    /** @param threads how many queries run side by side */
    static FuzzTally run(SparkSession cluster, long first, long count, int threads) throws Exception {
        return run(new BatchFuzzer(cluster, false, Executors.newFixedThreadPool(threads)), first, count);
    }

    /** Runs batches of {@link LayeredQueries}. */
    static FuzzTally runLayered(SparkSession cluster, long first, long count, int threads) throws Exception {
        return run(new BatchFuzzer(cluster, true, Executors.newFixedThreadPool(threads)), first, count);
    }

    private static FuzzTally run(BatchFuzzer fuzzer, long first, long count) throws Exception {
        var next = new AtomicLong(first);
        Callable<Void> seeds = () -> {
            for (long seed; (seed = next.getAndIncrement()) < first + count; ) fuzzer.runSeed(seed);
            return null;
        };
        var batches = Executors.newFixedThreadPool(BATCHES_AT_ONCE);
        try {
            for (var done : batches.invokeAll(Collections.nCopies(BATCHES_AT_ONCE, seeds))) done.get();
            System.out.printf("Seeds %d to %d: %s%n", first, first + count - 1, fuzzer.tally);
            return fuzzer.tally;
        } finally {
            batches.shutdownNow();
            fuzzer.analysts.shutdownNow();
        }
    }

    /** A block that is not reduced says nothing about the reducer. */
    static List<String> objections(FuzzTally tally) {
        var objections = new ArrayList<>(tally.objections());
        int blocks = tally.of(Court.IN_THE_CUBE);
        if (tally.of(Court.REDUCED) < blocks / 3) objections.add("too few blocks were reduced");
        if (tally.of(Court.IN_ONE_CELL) < blocks / 10) objections.add("too few blocks took the single cell");
        return objections;
    }

    private void runSeed(long seed) throws Exception {
        var dice = new Dice(seed);
        try (var engines = new Engines(cluster)) {
            var cases = new Cases(engines, grammarOf(seed), dice);
            for (int batch = 0; batch < BATCHES_PER_SEED; batch++) {
                var database = cases.afterAppends(batch, BATCHES_PER_SEED - 1);
                var settings = isLayered ? Case.drawLayeredSettings(dice) : Case.drawBatchSettings(dice);
                engines.load(database);
                var trials = cases.related(dice, QUERIES_PER_BATCH, settings.containsKey(Case.ANSI)).stream()
                        .map(query -> new Case(database, settings, query));
                boolean losesAnExecutor = engines.isCluster() && seed % LOSS_PERIOD == 0 && batch == 1;
                Map<Case, Failed> novel;
                try (var inUse = engines.use(settings)) {
                    var name = "Seed %d, batch %d".formatted(seed, batch);
                    novel = runBatch(name, engines, dice.shuffled(trials.toList()), losesAnExecutor, dice);
                }
                novel.forEach((trial, failure) -> Fuzzer.reproduce(new Court(engines), seed, trial, failure));
            }
        }
    }

    private Grammar grammarOf(long seed) {
        if (isLayered && seed / 1_000_000 == Cases.FIRST_PARTNERS_SEED / 1_000_000) return Grammar.PARTNERS;
        if (isLayered && seed >= Cases.FIRST_FACTS_SEED) return Grammar.FACTS;
        if (isLayered) return seed < Cases.FIRST_CUTTING_SEED ? Grammar.LAYERED : Grammar.CUTTING;
        if (seed >= Cases.FIRST_RENAMING_SEED && seed % 2 == 1) return Grammar.RENAMING;
        return seed % NESTED_PERIOD == NESTED_PERIOD - 1 ? Grammar.NESTED : Grammar.BLOCKS;
    }

    /** Returns the failures that are among the first of their kind. */
    private Map<Case, Failed> runBatch(
            String name, Engines engines, List<Case> trials, boolean losesAnExecutor, Dice dice) throws Exception {
        var hearings = trials.stream().map(trial -> announce(engines, trial)).toList();
        // However quick the queries are, the last quarter of them meets the loss.
        var loss = new CountDownLatch(losesAnExecutor ? 1 : 0);
        var verdicts = new ArrayList<Future<Verdict>>();
        for (var hearing : hearings) {
            boolean isHeld = verdicts.size() >= hearings.size() * 3 / 4;
            verdicts.add(analysts.submit(() -> {
                if (isHeld) loss.await();
                return hearing.call();
            }));
        }
        // The first queries wait for the layout, so a loss among them strikes while that is built.
        int lossBefore = dice.chance(0.3) ? 0 : dice.between(1, trials.size() / 2);
        var aim = new Dice(dice.between(0, 1 << 30));
        var novel = new LinkedHashMap<Case, Failed>();
        for (int query = 0; query < trials.size(); query++) {
            if (losesAnExecutor && query == lossBefore) {
                killAnExecutor(aim);
                loss.countDown();
            }
            var verdict = await(verdicts.get(query));
            int alike = tally.record(name + ", query " + query, trials.get(query), verdict);
            if (verdict instanceof Failed failed && alike <= Fuzzer.REPRODUCTIONS_PER_KIND)
                novel.put(trials.get(query), failed);
        }
        return novel;
    }

    /** A night fails a query that cannot be announced, so that error is judged like any other. */
    private Callable<Verdict> announce(Engines engines, Case trial) {
        try {
            engines.defineViews(trial.query());
            Hypercube.expect(engines.spark.sql(trial.query().sql()));
            return () -> hear(engines, trial);
        } catch (Exception | AssertionError error) {
            return () -> new Court(engines).judgeError(Check.of(engines, trial.query()), error);
        }
    }

    private Verdict hear(Engines engines, Case trial) throws Exception {
        Set<String> known = executors.ids();
        Set<String> killedBefore = Set.copyOf(killed);
        return new Court(engines)
                .hear(
                        Check.of(engines, trial.query()),
                        () -> killed.stream().anyMatch(id -> known.contains(id) || !killedBefore.contains(id)));
    }

    private static Verdict await(Future<Verdict> verdict) throws Exception {
        try {
            return verdict.get(Fuzzer.MINUTES_TO_HANG, TimeUnit.MINUTES);
        } catch (TimeoutException hangs) {
            Stream.of(ManagementFactory.getThreadMXBean().dumpAllThreads(true, true))
                    .forEach(System.out::print);
            verdict.cancel(true);
            return new Failed("it hangs", "");
        }
    }

    private void killAnExecutor(Dice dice) throws InterruptedException {
        Thread.sleep(dice.between(0, 500));
        var victim = dice.pick(executors.ids().stream().sorted().toList());
        killed.add(victim);
        if (executors.kill(victim)) tally.count("executors killed");
    }
}
