package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Under every kind of skew the cells are even, most workers have one, and the evenness is not bought with copies. */
@Tag("slow")
class SkewTest {
    private static final int WORKERS = Integer.getInteger("skew.workers", 250);
    private static final int PAYMENTS = 2000 * WORKERS;
    private static final int ACCOUNTS = PAYMENTS / 20;

    /** Payment ids make the rows differ, so that a heavy pair cannot travel as one row and a count. */
    private static final String TRIANGLE = """
            SELECT count(*), sum(a.id + b.id + c.id)
            FROM kept a JOIN kept b ON b.src = a.dst JOIN kept c ON c.src = b.dst AND c.dst = a.src""";

    /** DuckDB joins pairs, so it is kept off the hubs, which have low numbers: it finds each triangle from its greatest account. */
    private static final String TRIANGLE_FOR_DUCKDB = """
            WITH pair AS (SELECT src, dst, count(*) AS n, sum(id) AS ids FROM kept GROUP BY ALL),
                 path AS MATERIALIZED (
                   SELECT a.src, b.dst, a.n * b.n AS n, a.ids * b.n + a.n * b.ids AS ids,
                          6 // (1 + (a.src = a.dst)::INT + (b.dst = a.dst)::INT) AS halves
                   FROM pair a JOIN pair b ON b.src = a.dst WHERE a.src <= a.dst AND b.dst <= b.src)
            SELECT sum(halves * p.n * c.n) // 2, sum(halves * (p.ids * c.n + p.n * c.ids)) // 2
            FROM path p JOIN pair c ON c.src = p.dst AND c.dst = p.src""";

    /** A payment's two ends, from accounts s and d drawn evenly, and a percentile p. */
    enum Skew {
        HUB_OF_30_PERCENT("s", "if(p < 30, 1, d)"),
        HUB_IN_BOTH_DIRECTIONS("if(p BETWEEN 10 AND 19, 1, s)", "if(p < 10, 1, d)"),
        HEAVY_PAIRS("if(p < 15, p % 3, s)", "if(p < 15, 3 + p % 3, d)"),
        THOUSANDS_OF_MEDIUM_HITTERS("s", "if(p < 60, d % 2000, d)"),
        THREE_VALUES("s", "d % 3"),
        THREE_CLEARING_HOUSES("if(p < 33, s % 3, s)", "if(p >= 67, d % 3, d)"),
        KEYS_THAT_DEFEAT_WEAK_HASHES("s", "d") {
            @Override
            String key(String account) {
                return "(%s) * 2000 * 4294967296".formatted(account);
            }
        },
        NULLS("if(p < 20, NULL, s)", "if(p >= 60, NULL, d)"),
        DEFAULT_VALUE("if(p < 5, 0, s)", "if(p BETWEEN 5 AND 44, 0, d)"),
        ONLY_AFTER_THE_FILTER("s", "if(p < 4, 1, d)") {
            @Override
            String filter() {
                return "p < 15";
            }

            @Override
            int payments() {
                return 6 * PAYMENTS;
            }
        };

        private final String src;
        private final String dst;

        Skew(String src, String dst) {
            this.src = src;
            this.dst = dst;
        }

        String key(String account) {
            return account;
        }

        String filter() {
            return "true";
        }

        int payments() {
            return PAYMENTS;
        }
    }

    @TempDir
    Path folder;

    @ParameterizedTest
    @EnumSource
    void star(Skew skew) throws SQLException {
        var sql = """
                SELECT count(*), sum(t.id + a.id + v.id)
                FROM kept t JOIN accounts a ON a.account = t.dst JOIN devices v ON v.account = t.dst""";
        assertEven(skew, run(skew, sql, sql));
    }

    @ParameterizedTest
    @EnumSource
    void triangle(Skew skew) throws SQLException {
        var outcome = run(skew, TRIANGLE, TRIANGLE_FOR_DUCKDB);
        // If all payees are three accounts, a few dozen payments can be in a triangle, and there is nothing to balance.
        if (skew != Skew.THREE_VALUES) assertEven(skew, outcome);
    }

    /** Here every payment can be in a triangle, one of whose three variables has three values. */
    @Test
    void triangleOverThreeValues() throws SQLException {
        var sql = """
                SELECT count(*), sum(a.id + b.id + c.id)
                FROM kept a JOIN kept b ON b.src = a.src JOIN kept c ON c.id = b.id AND c.dst = a.dst""";
        assertEven(Skew.THREE_VALUES, run(Skew.THREE_VALUES, sql, sql));
    }

    /** Checks the answer, and that handling the skew has not made the busiest cell larger. */
    private Outcome run(Skew skew, String sql, String oracle) throws SQLException {
        var spark = LocalSpark.session(Map.of("spark.hypercube.workers", WORKERS));
        Answer expected;
        try (var duckDb = new DuckDb(LocalSpark.CORES)) {
            createTables(skew, duckDb, spark);
            expected = duckDb.answer(oracle);
        }
        var handled = Outcome.of(spark, sql).assertAnswer(expected).assertOneRound();
        spark.conf().set("spark.hypercube.skew", false);
        var ignored = Outcome.of(spark, sql).assertAnswer(expected).assertOneRound();
        double most = handled.figure("worker_rows_max");
        double mostIfIgnored = ignored.figure("worker_rows_max");
        var figures =
                "%s: the busiest has %,.0f rows, and %,.0f with skew handling off".formatted(skew, most, mostIfIgnored);
        System.out.println(figures);
        assertTrue(most <= mostIfIgnored, figures);
        return handled;
    }

    private static void assertEven(Skew skew, Outcome handled) {
        var occupied = handled.report().blocks().get(0).cellRows().stream()
                .filter(rows -> rows > 0)
                .mapToLong(Long::longValue)
                .summaryStatistics();
        double imbalance = occupied.getMax() / occupied.getAverage();
        var figures = "%s: %d of %d workers occupied; the busiest has %.2f times their mean"
                .formatted(skew, occupied.getCount(), WORKERS, imbalance);
        System.out.println(figures);
        assertTrue(imbalance <= 1.25, figures);
        assertTrue(occupied.getCount() >= 0.7 * WORKERS, figures);
    }

    private void createTables(Skew skew, DuckDb duckDb, SparkSession spark) throws SQLException {
        var draws = """
                SELECT i AS id, (hash('s' || i) %% %d)::BIGINT AS s, (hash('d' || i) %% %1$d)::BIGINT AS d,
                       (hash('p' || i) %% 100)::BIGINT AS p
                FROM range(%d) r(i)""".formatted(ACCOUNTS, skew.payments());
        var owners = "SELECT i AS id, %s AS account FROM range(%d) r(i)";
        var tables = Map.of(
                "payments",
                        "SELECT id, p, %s AS src, %s AS dst FROM (%s)"
                                .formatted(skew.key(skew.src), skew.key(skew.dst), draws),
                "accounts", owners.formatted(skew.key("i"), ACCOUNTS),
                "devices", owners.formatted(skew.key("i // 3"), 3 * ACCOUNTS));
        for (String table : List.of("payments", "accounts", "devices")) {
            var file = folder.resolve(table + ".parquet").toString();
            duckDb.execute("CREATE TABLE %s AS %s; COPY %1$s TO '%s'".formatted(table, tables.get(table), file));
            spark.read().parquet(file).createOrReplaceTempView(table);
        }
        var view = "CREATE TEMP VIEW kept AS SELECT * FROM payments WHERE " + skew.filter();
        duckDb.execute(view);
        spark.sql(view);
    }
}
