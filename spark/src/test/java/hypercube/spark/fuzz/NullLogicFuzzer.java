package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Cases.SEEDS_PER_DATABASE;

import hypercube.spark.Answer;
import hypercube.spark.DuckDb;
import hypercube.spark.LocalSpark;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.SparkSession;

/**
 * Runs the queries of {@link NullLogicGrammar}, and has DuckDB alone judge their rows. It so finds the wrong answers that
 * the engine shares with stock Spark.
 */
public final class NullLogicFuzzer {
    static final int FIRST_NARROW_SEED = 1_000_000;
    static final int FIRST_INDEX_SEED = 2_000_000;
    static final int FIRST_FRAME_SEED = 3_000_000;
    static final int FIRST_NESTED_SEED = 4_000_000;
    static final int FIRST_COLLATION_SEED = 5_000_000;

    /** Spark can take many minutes to plan deeply nested expressions. */
    private static final int LONGEST_QUERY = 1000;

    enum Result {
        AGREED,
        WRONG,
        /** The engine raises an error where stock Spark gives the right answer. */
        OUR_ERROR,
        /** The engine raises an error, and stock Spark has no right answer either. */
        SPARKS_ERROR,
        /** The query is too long, or DuckDB raises an error. */
        NOT_JUDGED
    }

    private final Map<Result, Integer> counts = new ConcurrentSkipListMap<>();
    private final Supplier<SparkSession> sessions;
    private final AtomicLong nextDatabase;
    private final long first;
    private final long end;

    NullLogicFuzzer(Supplier<SparkSession> sessions, long first, long count) {
        this.sessions = sessions;
        this.first = first;
        this.end = first + count;
        this.nextDatabase = new AtomicLong(first / SEEDS_PER_DATABASE);
    }

    public static void main(String[] arguments) throws InterruptedException, ExecutionException {
        boolean stock = arguments.length == 4 && arguments[3].equals("stock");
        if (arguments.length != 3 && !stock) {
            System.err.println("Usage: NullLogicFuzzer FIRST-SEED COUNT THREADS [stock]");
            System.exit(2);
        }
        var counts = new NullLogicFuzzer(
                        stock ? NullLogicFuzzer::stockSession : LocalSpark::session,
                        Long.parseLong(arguments[0]),
                        Long.parseLong(arguments[1]))
                .run(Integer.parseInt(arguments[2]));
        System.exit(counts.containsKey(Result.WRONG) || counts.containsKey(Result.OUR_ERROR) ? 1 : 0);
    }

    static SparkSession stockSession() {
        return LocalSpark.stockSession(LocalSpark.session());
    }

    Map<Result, Integer> run(int threads) throws InterruptedException, ExecutionException {
        var pool = Executors.newFixedThreadPool(threads);
        try {
            List<Callable<Void>> workers = Collections.nCopies(threads, this::work);
            for (var worker : pool.invokeAll(workers)) worker.get();
        } finally {
            pool.shutdownNow();
        }
        System.out.printf("Seeds %d to %d: %s%n", first, end - 1, counts);
        return counts;
    }

    private Void work() throws SQLException {
        for (long number; (number = nextDatabase.getAndIncrement()) * SEEDS_PER_DATABASE < end; ) {
            try (var duckDb = new DuckDb(1)) {
                runDatabase(number, duckDb);
            }
        }
        return null;
    }

    private void runDatabase(long number, DuckDb duckDb) throws SQLException {
        var dice = new Dice(~number);
        var views = NullLogicGrammar.TABLES.stream()
                .map(name -> "CREATE TEMP VIEW %s AS %s".formatted(name, new NullLogicGrammar(dice).table()))
                .toList();
        for (String view : views) duckDb.execute(view);
        long start = number * SEEDS_PER_DATABASE;
        // Compiling takes most of so small a query's time, but an index goes wrong only in generated code.
        boolean compiles = dice.chance(start >= FIRST_INDEX_SEED && start < FIRST_FRAME_SEED ? 0.9 : 0.15);
        var trial = new Trial(
                views,
                Map.of(
                        "spark.sql.shuffle.partitions",
                        "2",
                        "spark.sql.codegen.wholeStage",
                        String.valueOf(compiles),
                        "spark.sql.codegen.factoryMode",
                        compiles ? "FALLBACK" : "NO_CODEGEN",
                        "spark.sql.leafNodeDefaultParallelism",
                        "2",
                        "spark.sql.autoBroadcastJoinThreshold",
                        dice.pick("10m", "10m", "-1")));
        var spark = trial.prepare(sessions.get());
        for (long seed = Math.max(first, start); seed < Math.min(end, start + SEEDS_PER_DATABASE); seed++) {
            String sql = queryOf(seed);
            var expected = rightAnswer(duckDb, sql);
            counts.merge(
                    expected.isPresent() ? trial.judge(spark, seed, sql, expected.get()) : Result.NOT_JUDGED,
                    1,
                    Integer::sum);
        }
    }

    private static String queryOf(long seed) {
        var grammar = new NullLogicGrammar(new Dice(seed));
        if (seed < FIRST_NARROW_SEED) return grammar.query();
        if (seed < FIRST_INDEX_SEED) return grammar.narrowQuery();
        if (seed < FIRST_FRAME_SEED) return grammar.indexQuery();
        if (seed < FIRST_NESTED_SEED) return grammar.frameQuery();
        return seed < FIRST_COLLATION_SEED ? grammar.nestedQuery() : new CollationGrammar(new Dice(seed)).query();
    }

    /** DuckDB's optimiser is off, since it changes some of these answers. */
    private static Optional<Answer> rightAnswer(DuckDb duckDb, String sql) {
        if (sql.length() > LONGEST_QUERY) return Optional.empty();
        try {
            return Optional.of(duckDb.answerAsWritten(NullLogicGrammar.forDuckDb(CollationGrammar.forDuckDb(sql)))
                    .sorted());
        } catch (SQLException cannotSay) {
            return Optional.empty();
        }
    }

    private record Trial(List<String> views, Map<String, String> settings) {
        SparkSession prepare(SparkSession session) {
            settings.forEach(session.conf()::set);
            views.forEach(session::sql);
            return session;
        }

        Result judge(SparkSession spark, long seed, String sql, Answer expected) {
            Result result;
            String detail;
            try {
                var answer = Answer.of(spark.sql(sql)).sorted();
                if (answer.equals(expected)) return Result.AGREED;
                result = Result.WRONG;
                detail = answer.against(expected) + (isStockSparkRight(sql, expected) ? "; stock Spark is right" : "");
            } catch (Exception | AssertionError error) {
                result = isStockSparkRight(sql, expected) ? Result.OUR_ERROR : Result.SPARKS_ERROR;
                detail = StringUtils.abbreviate(StringUtils.normalizeSpace(error.toString()), 250);
            }
            System.out.println("Seed %d, %s: %s%n%s;%n-- with %s%n%s;"
                    .formatted(seed, result, detail, sql, settings, String.join(";\n", views)));
            return result;
        }

        private boolean isStockSparkRight(String sql, Answer expected) {
            try {
                return Answer.of(prepare(stockSession()).sql(sql)).sorted().equals(expected);
            } catch (Exception | AssertionError error) {
                return false;
            }
        }
    }
}
