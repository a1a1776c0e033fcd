package hypercube.spark.fuzz;

import static java.util.stream.Collectors.toSet;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.Answer;
import hypercube.spark.Hypercube;
import hypercube.spark.Outcome;
import hypercube.spark.fuzz.NestedQuery.Form;
import hypercube.spark.fuzz.Verdict.Failed;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;

/**
 * Checks a nested query's rows, their order, and its columns' types. DuckDB alone decides. Spark's own
 * plan can be wrong about limits and orders in the same way as ours, so its agreeing with us excuses nothing.
 */
final class NestedCheck implements Check {
    /** One in so many queries is explained as well as run, and as many are planned ahead. */
    private static final int EXPLAIN_PERIOD = 8;

    /** A draw that DuckDB rejects is dropped without a word, so the tally shows that each of these is still drawn. */
    private static final List<String> CONSTRUCTS = List.of(
            ".*",
            "LATERAL",
            "EXISTS",
            " IN (SELECT",
            "WITH",
            "OVER",
            "UNION",
            "INTERSECT",
            "EXCEPT",
            "SEMI",
            "FULL",
            "GROUPING SETS",
            "LIMIT",
            "OFFSET",
            "USING",
            "NATURAL",
            "view_",
            "t.a, t.a AS b",
            "AS BIGINT");

    /** A digit that something is compared with. */
    private static final Pattern CONSTANT = Pattern.compile("(?<=[<>=] )\\d(?![\\w.])");

    private final Engines engines;
    private final NestedQuery query;
    private StructType schema;

    private interface Oracle {
        Answer answer(String sql) throws SQLException;
    }

    NestedCheck(Engines engines, NestedQuery query) {
        this.engines = engines;
        this.query = query;
    }

    @Override
    public boolean isAffordable() {
        return engines.count("FROM (" + query.withoutCut() + ")", Court.MOST_ROWS)
                        .orElse(Integer.MAX_VALUE)
                <= Court.MOST_ROWS;
    }

    @Override
    public List<String> relatives(Dice dice) {
        return Stream.generate(() -> CONSTANT.matcher(query.sql()).replaceAll(digit -> "" + dice.between(0, 9)))
                .limit(dice.pick(0, 0, 0, 1, 2))
                .toList();
    }

    @Override
    public Answer run(SparkSession session) {
        var frame = session.sql(query.sql());
        schema = frame.schema();
        if (query.action() == Action.COLLECT && Math.floorMod(query.sql().hashCode(), EXPLAIN_PERIOD) == 1) {
            // Spark Connect plans a query before it begins the query's execution.
            frame.queryExecution().executedPlan();
        }
        var answer = Answer.of(query.action().rows(frame, engines.newFolder()));
        if (query.action() == Action.COLLECT) {
            assertEquals(
                    types(schema), types(frame.queryExecution().executedPlan().schema()), "the plan's columns");
        }
        return answer;
    }

    @Override
    public boolean raisesInDuckDb() throws SQLException {
        try {
            engines.duckDb.answerAsWritten(query.withStrictKeys());
            return false;
        } catch (SQLException raised) {
            return raised.getMessage().matches("(?s).*(Conversion Error|remainder by zero).*");
        }
    }

    /** Spark stops at a limit, and never reads a block whose rows it would join with none. */
    @Override
    public boolean mayStopEarly(Outcome outcome) {
        return outcome.report().blocks().stream().anyMatch(block -> block.rows() == 0)
                || SparksPlan.of(engines, query).limitsAJoin();
    }

    @Override
    public Verdict judge(Outcome outcome) throws SQLException {
        var types = families(types(schema).stream().map(DataType::sql).toList());
        var expectedTypes = families(engines.duckDb.types(query.syntax().duckDb()));
        if (!types.equals(expectedTypes)) return new Failed("wrong columns", types + " for " + expectedTypes);
        var answer = comparable(outcome.answer());
        var traits = new ArrayList<>(List.of("nested, " + query.form(), "run by " + query.action()));
        var expected = expected(answer, engines.duckDb::answer);
        if (!answer.equals(expected)) {
            traits.add("decided by DuckDB without its optimiser");
            expected = expectedAsWritten(answer);
        }
        if (!answer.equals(expected)) {
            var sparks = comparable(engines.askStockSpark(query.sql()));
            var note = sparks.equals(expectedAsWritten(sparks)) ? "" : ", and Spark's own is wrong too";
            return new Failed("wrong answer to a query that is " + query.form(), answer.against(expected) + note);
        }
        if (query.action() == Action.COLLECT && query.sql().hashCode() % EXPLAIN_PERIOD == 0) {
            QueryEstimate explained = Hypercube.explain(engines.spark.sql(query.sql()));
            int blocks = outcome.report().estimate().blocks().size();
            if (!explained.isBound() && explained.blocks().size() < blocks) {
                return new Failed("incomplete explanation", blocks + " blocks ran after\n" + explained.text());
            }
            // A layout may come or go between the two, and on a cluster so may an executor.
            var report = outcome.report();
            boolean isReduced =
                    !explained.scans().isEmpty() || !report.estimate().scans().isEmpty();
            long moved = report.shuffledRows() + report.otherRows();
            if (explained.isBound()
                    && !isReduced
                    && !engines.isCluster()
                    && (report.estimate().blockRows() > explained.rows()
                            || moved > 1.5 * (explained.rows() + explained.rowsAfterJoins()))) {
                return new Failed("unsound explanation", moved + " rows moved after\n" + explained.text());
            }
        }
        if (LayeredQueries.constructsOf(query.sql()).isEmpty()) {
            CONSTRUCTS.stream().filter(query.sql()::contains).forEach(word -> traits.add("with " + word.strip()));
        } else {
            traits.addAll(ReductionCoverage.traitsOf(query.sql(), outcome));
        }
        return new Verdict.Agreed(traits);
    }

    /**
     * For a tied query, the right answer that is most like the given one. Ties go first to the ids that the answer has,
     * and then to those that give no rows. Every way to break them is right, so no wrong answer can pass.
     */
    private Answer expected(Answer given, Oracle oracle) throws SQLException {
        var sql = query.form() == Form.TIED
                ? query.breakingTies(ids(given), ids(oracle.answer(query.withoutCut())))
                : query.syntax().duckDb();
        return comparable(oracle.answer(sql));
    }

    /** This has the last word. */
    private Answer expectedAsWritten(Answer given) throws SQLException {
        return expected(given, engines.duckDb::answerAsWritten);
    }

    private Answer comparable(Answer answer) {
        return query.form() == Form.ORDERED ? answer : answer.sorted();
    }

    private static Set<String> ids(Answer answer) {
        return answer.rows().stream().map(row -> row.split(" ")[0]).collect(toSet());
    }

    private static List<DataType> types(StructType schema) {
        return Stream.of(schema.fields()).map(StructField::dataType).toList();
    }

    /** The two engines differ in the width of a sum or a count, and in what they call a string. */
    private static List<String> families(List<String> types) {
        return types.stream()
                .map(type -> type.replaceAll(".*INT.*", "INTEGER")
                        .replaceAll("\\(.*", "")
                        .replaceAll("TIMESTAMP.*", "TIMESTAMP")
                        .replace("VARCHAR", "STRING"))
                .toList();
    }
}
