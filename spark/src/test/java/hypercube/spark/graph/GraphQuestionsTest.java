package hypercube.spark.graph;

import static hypercube.spark.graph.RandomGraph.Search.NO_LIMIT;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import hypercube.spark.Hypercube;
import hypercube.spark.LocalSpark;
import hypercube.spark.Outcome;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.graph.RandomGraph.Search;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code reach}, {@code shortest_paths} and {@code components}. {@code -Dgraphs=N} tries more random graphs. */
@Tag("slow")
class GraphQuestionsTest {
    private final SparkSession spark = LocalSpark.session();

    /** The chain 0, 1, ..., 9, with a short cut from 0 to 3 that comes too late for the hop after it. */
    @BeforeEach
    void defineChain() {
        Snapshots.define(
                spark, "chain", "SELECT id AS src, id + 1 AS dst, id AS t FROM range(9) UNION ALL SELECT 0, 3, 7");
    }

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("graphs", 12));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void findsWhatBruteForceFinds(int seed) {
        var random = new Random(~seed * 7919L);
        boolean isTimed = seed % 2 == 0;
        var graph = new RandomGraph(seed, 60, isTimed ? 260 : 90, random.nextBoolean());
        graph.defineWithBallast(spark, "paid", seed % 12 == 1 ? 20 : 1 + random.nextInt(4));
        int limit = seed % 4 < 2 ? NO_LIMIT : 3 + random.nextInt(6);
        var search = new Search(
                random.ints(5, 0, 62).boxed().toList(),
                random.nextBoolean() ? null : random.ints(3, 0, 60).boxed().toList(),
                3 + random.nextInt(4),
                isTimed,
                List.of("forward", "backward", "both").get(seed % 3),
                limit);
        graph.assertReach(search, rows(graph.call("reach", "paid", search)));
        graph.assertShortestPaths(search, rows(graph.call("shortest_paths", "paid", search)));
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            graph.assertShortestPaths(search, rows(graph.call("shortest_paths", "paid_with_ballast", search)));
            assertTrue(watch.report().shuffledRows() < RandomGraph.BALLAST, "the transfers stay where they are");
        }
        graph.assertComponents(
                limit,
                rows("FROM components(TABLE(paid), 'src', 'dst', %s)".formatted(limit == NO_LIMIT ? "NULL" : limit)));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT length FROM reach(%s, from => '0', to => 5)                                     | 3
            SELECT length FROM reach(%s, from => 0, to => 5, time => 't')                          | 5
            SELECT max(account) FROM reach(%s, from => 3, max_length => '2')                       | 5
            SELECT count(*) FROM reach(%s, from => array())                                        | 0
            SELECT count(*) FROM shortest_paths(%s, from => 4, to => 4)                            | 0
            SELECT count(*) FROM shortest_paths(%s, from => 9)                                     | 0
            SELECT array_join(hops.t, '') FROM shortest_paths(%s, from => 0, to => 4)              | 73
            SELECT length FROM shortest_paths(%s, from => 0) WHERE get(hops, 1).t = 1              | 2
            SELECT count(*) FROM reach(%s, from => TABLE(SELECT src FROM chain WHERE src > 6))     | 3
            SELECT DISTINCT component FROM components(%s)                                          | 0
            SELECT count(*) FROM components(TABLE(SELECT * FROM chain WHERE src < 0), 'src', 'dst') | 0
            WITH r AS (FROM reach(%s, from => 6)) SELECT count(*) FROM r a JOIN r b ON a.account < b.account | 3
            SELECT sum(t) FROM chain JOIN reach(%s, from => 6) ON src = account                    | 15
            SELECT sum(t) FROM chain WHERE src IN (SELECT account FROM reach(%s, from => 6))       | 15
            SELECT count(*) FROM reach(%1$s, from => TABLE(SELECT account FROM reach(%1$s, from => 6))) | 3
            SELECT count(*) FROM components(TABLE(SELECT a.src, b.dst FROM chain a JOIN chain b ON a.dst = b.src WHERE b.t > 4), 'src', 'dst') | 6
            """)
    void standsAnywhereInAQuery(String template, String expected) {
        String sql = template.formatted("TABLE(chain), 'src', 'dst'");
        assertEquals(expected, firstColumn(sql));
        assertEquals(expected, Outcome.withoutEngine(spark, () -> firstColumn(sql)));
        Hypercube.expect(spark.sql(sql));
        assertEquals(expected, firstColumn(sql));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "int(t) - 5.5",
                "double(t) - 5",
                "timestamp_seconds(t)",
                "date_from_unix_date(int(t) - 5)",
                "tinyint(t)"
            })
    void keepsTheOrderOfAnyTime(String time) {
        String call =
                "SELECT length FROM reach(TABLE(SELECT CAST(src AS DECIMAL(9)) AS a, int(dst) AS b, %s AS t FROM chain), 'a', 'b', time => 't', %s)";
        assertEquals("9", firstColumn(call.formatted(time, "from => 0, to => 9, max_length => 9")));
        assertEquals(
                "9", firstColumn(call.formatted(time, "from => 9, to => 0, max_length => 9, direction => 'backward'")));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "reach(%s, from => array(0, 1))",
                "shortest_paths(%s, from => 0)",
                "components(%s, max_fanout => 2)"
            })
    void oneBoundCoversAllRounds(String call) {
        List<QueryEstimate> told = new ArrayList<>();
        String sql = "FROM " + call.formatted("TABLE(chain), 'src', 'dst'");
        try (var watch = Hypercube.watch(spark, told::add)) {
            rows(sql);
            var report = watch.report();
            assertEquals(1, told.size());
            assertTrue(report.shuffledRows() >= 10, "the transfers are counted");
            assertTrue(report.shuffledRows() + report.otherRows() <= told.get(0).rows());
            assertTrue(told.get(0).rows() < 200);
            assertTrue(0 < report.graphRounds()
                    && report.graphRounds() <= told.get(0).graphRounds());
        }
        assertTrue(firstColumn("EXPLAIN " + sql)
                .contains("up to %d rounds".formatted(told.get(0).graphRounds())));
    }

    /** Account n pays the 512 from 512n, so the answers are spread over several tasks, and each path is traced through them. */
    @Test
    void givesManyAnswersWithoutShufflingTheTransfers() {
        String tree = "TABLE(SELECT id DIV 512 AS a, id AS b FROM range(512, 1000000, 1, 1)), 'a', 'b', from => 1";
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            assertEquals("262656", firstColumn("SELECT count(*) FROM reach(%s, max_length => 2)".formatted(tree)));
            assertTrue(watch.report().shuffledRows() < 600_000);
        }
        assertEquals("262656", firstColumn("""
                SELECT count(DISTINCT accounts[length]) FROM shortest_paths(%s, max_length => 2)
                WHERE accounts = transform(sequence(length, 0), up -> shiftright(accounts[length], 9 * up))""".formatted(tree)));
    }

    @Test
    void shufflesNoWholeTransferForAQueryThatReadsNone() {
        String sql = "EXPLAIN SELECT %s FROM shortest_paths(TABLE(chain), 'src', 'dst', from => 0) WHERE length > 1";
        assertTrue(firstColumn(sql.formatted("hops")).contains("_transfer"));
        assertFalse(firstColumn(sql.formatted("accounts")).contains("_transfer"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            reach(%s)                                                | accounts to start from
            reach(%s, from => 1.5)                                   | whole numbers or text
            reach(%s, from => TABLE(chain))                          | with one column
            paths(%s, from => TABLE(SELECT 'a'))                     | it holds STRING
            reach(%s, from => 1, max_length => 65)                   | from 1 to 64
            reach(%s, from => 1, direction => 'up')                  | 'backward' or 'both'
            components(%s, max_fanout => 0)                          | from 1
            components(TABLE(SELECT 1 AS a, 'x' AS b), 'a', 'b')     | all whole numbers or all plain text
            """)
    void explainsABadArgument(String call, String advice) {
        var error = assertThrows(
                AnalysisException.class, () -> rows("FROM " + call.formatted("TABLE(chain), 'src', 'dst'")));
        assertTrue(error.getMessage().contains(advice), error.getMessage());
    }

    private List<Row> rows(String sql) {
        return spark.sql(sql).collectAsList();
    }

    private String firstColumn(String sql) {
        return rows(sql).stream()
                .map(row -> String.valueOf(row.get(0)))
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
