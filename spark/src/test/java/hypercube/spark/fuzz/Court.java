package hypercube.spark.fuzz;

import hypercube.spark.Answer;
import hypercube.spark.DuckDb;
import hypercube.spark.Hypercube;
import hypercube.spark.LocalSpark;
import hypercube.spark.Outcome;
import hypercube.spark.fuzz.Verdict.Failed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.StructType;

/**
 * Tries cases, one at a time. DuckDB is heard first because it is cheap. Where it differs, or cannot say, Spark's own
 * joins decide, since it is Spark's meaning of the query that the engine must keep.
 */
final class Court implements AutoCloseable {
    static final int MOST_ROWS = 5000 + Database.LARGEST_TABLE;

    /** Now and then Spark decides anyway, lest the engine share a meaning with DuckDB that is not Spark's. */
    private static final int SPOT_CHECK_PERIOD = 16;

    /** Words by which a plan says that it folds, bands, prunes and splits. */
    private static final List<String> MEANS = List.of("folding", "bands of", "key filter", "split over");

    private static final StructType TEXT = StructType.fromDDL(String.join(" STRING, ", Table.COLUMNS) + " STRING");

    private final SparkSession spark = LocalSpark.session(Map.of("spark.sql.shuffle.partitions", 2));
    private final DuckDb duckDb = new DuckDb(1, Duration.ofSeconds(5));
    private final Path scratch = Files.createTempDirectory("fuzz");
    private final Map<String, Table> loaded = new HashMap<>();

    Court() throws SQLException, IOException {
        duckDb.execute("CREATE MACRO datediff(later, earlier) AS later - earlier");
    }

    /** The block's rows, up to one more than {@link #MOST_ROWS}; or nothing, if it overflows. */
    OptionalInt size(Database database, Join join) throws SQLException, IOException {
        load(database);
        var count = askDuckDb("SELECT count(*) FROM (SELECT 1 %s LIMIT %d)".formatted(join.sql(), MOST_ROWS + 1));
        return count.stream()
                .mapToInt(answer -> Integer.parseInt(answer.rows().get(0)))
                .findAny();
    }

    Verdict hear(Case trial) throws SQLException, IOException {
        load(trial.database());
        trial.settings().forEach(spark.conf()::set);
        try {
            if (trial.settings().containsKey(Case.SHARE)) expectAmongRelatives(trial);
            return judge(trial.query(), Outcome.inANight(spark, trial.query().sql()));
        } catch (Exception | AssertionError | StackOverflowError error) {
            return mayRaise(trial.query(), error) ? new Verdict.Undefined() : failure(error);
        } finally {
            trial.settings().keySet().forEach(spark.conf()::unset);
            spark.conf().set(Case.ZONE, "UTC");
        }
    }

    /** So the case's answer may be sifted from a round that it leads, or that one of the others has led. */
    private void expectAmongRelatives(Case trial) throws SQLException, IOException {
        var dice = new Dice(trial.query().sql().hashCode());
        var relatives = new ArrayList<String>();
        for (int left = dice.between(0, 4); left > 0; left--) {
            var join = trial.query().join().relative(dice);
            if (size(trial.database(), join).orElse(Integer.MAX_VALUE) <= MOST_ROWS) {
                relatives.add(trial.query().withJoin(join).sql());
            }
        }
        try {
            relatives.forEach(sql -> Hypercube.expect(spark.sql(sql)));
            Hypercube.expect(spark.sql(trial.query().sql()));
            if (!relatives.isEmpty() && dice.chance(0.5)) Outcome.of(spark, relatives.get(0));
        } catch (Exception notOnTrial) {
            // Other constants may overflow, and the case must be right all the same.
        }
    }

    private Verdict judge(Query query, Outcome outcome) {
        var answer = outcome.answer();
        var traits = new TreeSet<String>();
        boolean spotCheck = query.sql().hashCode() % SPOT_CHECK_PERIOD == 0;
        if (spotCheck
                || askDuckDb(query.unlimitedSql())
                        .filter(expected -> agree(query, answer, expected))
                        .isEmpty()) {
            traits.add("decided by Spark");
            var expected = Outcome.pairwise(spark, query.unlimitedSql());
            if (!agree(query, answer, expected)) return new Failed("wrong answer", answer.against(expected));
        }
        if (!outcome.fallbacks().stream().allMatch(query::mayLeaveToSpark)) {
            return new Failed("unexpected fallback", outcome.fallbacks().toString());
        }
        // Spark's optimiser drops a join that it can see is empty, and never runs one whose rows nobody reads.
        boolean joined = askDuckDb("SELECT 1 " + query.join().sql() + " LIMIT 1")
                .filter(any -> !any.rows().isEmpty() && !answer.rows().isEmpty())
                .isPresent();
        boolean mustRun = joined && query.around().equals(Query.ALONE) && !traits.contains("decided by Spark");
        int rounds = query.join().rounds();
        if (outcome.rounds() > rounds && SparksPlan.of(spark, query).cutsABlock()) rounds = query.mostRounds();
        if (outcome.rounds() > rounds || mustRun && outcome.rounds() == 0) {
            return new Failed("wrong rounds", outcome.rounds() + " rounds where " + rounds + " were expected");
        }
        if (!outcome.keptEstimate() && !(outcome.accuracy() < 1 && mayStopEarly(query))) {
            return new Failed(
                    "estimate missed",
                    outcome.report().shuffledRows() + " rows after\n"
                            + outcome.report().estimate().text());
        }
        if (joined) traits.add("not empty");
        var plan = outcome.report().estimate().text().toLowerCase();
        if (plan.contains("this round serves")) traits.add("sifted");
        var means = MEANS.stream().filter(plan::contains).toList();
        traits.add("means " + means);
        return new Verdict.Agreed(traits);
    }

    /** Spark drops an ORDER BY of constants, and then any rows will do. */
    private boolean mayStopEarly(Query query) {
        return query.form() == Query.Form.SOME
                || query.form() == Query.Form.TOP
                        && !SparksPlan.of(spark, query).sortsAJoin();
    }

    private static boolean agree(Query query, Answer answer, Answer expected) {
        if (query.form() == Query.Form.SOME) {
            return answer.minus(expected).isEmpty()
                    && answer.rows().size()
                            == Math.min(Query.LIMIT, expected.rows().size());
        }
        return query.isOrdered() ? answer.equals(expected) : answer.sorted().equals(expected.sorted());
    }

    /** Spark itself carries a condition across an equality, to rows that it would otherwise never be tested on. */
    private boolean mayRaise(Query query, Throwable error) {
        return isArithmetic(error)
                && Stream.concat(query.join().conditionsAlone(), Stream.of(query.sql()))
                        .anyMatch(sql -> {
                            try {
                                Outcome.pairwise(spark, sql);
                                return false;
                            } catch (Exception raised) {
                                return isArithmetic(raised);
                            }
                        });
    }

    private static boolean isArithmetic(Throwable error) {
        return ExceptionUtils.indexOfType(error, ArithmeticException.class) >= 0;
    }

    private static Failed failure(Throwable error) {
        var cause = ExceptionUtils.getRootCause(error);
        var trace = ExceptionUtils.getStackTrace(cause).lines().toList();
        var place = trace.stream().filter(line -> line.contains("hypercube.")).findFirst();
        return new Failed(
                cause.getClass().getSimpleName() + " " + place.orElse("").strip(),
                String.join("\n", trace.subList(0, Math.min(14, trace.size()))));
    }

    private Optional<Answer> askDuckDb(String sql) {
        try {
            return Optional.of(duckDb.answer(sql));
        } catch (SQLException cannotSay) {
            return Optional.empty();
        }
    }

    private void load(Database database) throws SQLException, IOException {
        for (Table table : database.tables()) {
            if (table == loaded.put(table.name(), table)) continue;
            duckDb.createText("text", Table.COLUMNS, table.rows());
            duckDb.execute("CREATE OR REPLACE TABLE %s AS SELECT %s FROM text"
                    .formatted(table.name(), String.join(", ", table.decoders(Type::duckDb))));
            var text = table.rows().stream().map(row -> RowFactory.create(row.toArray()));
            var rows = spark.createDataFrame(text.toList(), TEXT)
                    .selectExpr(table.decoders(Type::spark).toArray(String[]::new));
            var folder = Files.createTempDirectory(scratch, "table").resolve(table.name());
            spark.catalog().dropTempView(table.name());
            table.storage().hold(rows, table.partitions(), folder).createOrReplaceTempView(table.name());
        }
    }

    @Override
    public void close() throws SQLException, IOException {
        List.copyOf(loaded.keySet()).forEach(spark.catalog()::dropTempView);
        duckDb.close();
        FileUtils.deleteDirectory(scratch.toFile());
    }
}
