package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.ScanEstimate;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.logical.SharedSubplan;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In a batch, a step with several readers is computed once, for the groups that any of them can need. */
@Tag("slow")
@Timeout(300)
class StagesTest {
    /** Each account sends four payments, of which two tie. */
    private static final String PAID = """
            SELECT id, id DIV 4 AS src, id * 7 % 3000 AS dst, id % 4 DIV 2 AS day FROM hops
            """;

    private static final String NUMBERED =
            "WITH g AS (SELECT src, dst, row_number() OVER (PARTITION BY src ORDER BY day, id) AS n FROM paid) ";

    private static final String SUMMED = "WITH g AS (SELECT src, dst, max(id) AS n FROM paid GROUP BY src, dst) ";

    private static final String PATHS =
            "WITH g AS (SELECT a.src, b.dst, b.id AS n FROM paid a JOIN paid b ON b.src = a.dst AND b.id > a.id) ";
    private static final String TWO_HOPS =
            "SELECT a.src, b.dst, a.n, b.n AS m FROM flags f JOIN g a ON a.src = f.account JOIN g b ON b.src = a.dst"
                    + " AND b.n >= a.n WHERE f.flag < 10";

    private final SparkSession spark =
            LocalSpark.session(Map.of("spark.hypercube.shards", 5, "spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        Hops.defineIn(spark);
        Snapshots.define(spark, "paid", PAID);
    }

    @ParameterizedTest
    @ValueSource(strings = {NUMBERED, SUMMED})
    void onlyTheGroupsThatAReaderCanJoinAreComputed(String stage) {
        var scan = run(stage + TWO_HOPS, 1).get(0);
        assertEquals("looked up by key", scan.remark());
        assertTrue(scan.rows() <= 200, scan::toString);
    }

    /** The first reader wants every account, and a third of the rows are alone in their groups. */
    @Test
    void norAreTheGroupsThatItsOwnHavingDrops() {
        var scan = run("""
            WITH g AS (SELECT src, day, count(*) AS n FROM paid WHERE id % 4 > 0 GROUP BY 1, 2
                       HAVING count(*) > 1)
            SELECT * FROM g a JOIN g b ON b.src = a.src AND b.n >= a.n WHERE a.day < 5""", 1).get(0);
        assertEquals("looked up by key", scan.remark());
        assertTrue(scan.rows() < 0.8 * scan.filteredRows(), scan::toString);
    }

    /** A group reaches its count by a NULL key, by a union's other branch, or by a join that repeats its only row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "src, count(*) AS n FROM (SELECT src, nullif(dst % 2, 1) AS k FROM paid) GROUP BY src, k",
                "src, count(*) AS n FROM (SELECT * FROM paid WHERE id % 4 > 0 UNION ALL SELECT * FROM paid WHERE id % 8 = 1) GROUP BY src, day",
                "p.src, count(*) AS n FROM paid p JOIN paid q ON q.src = p.dst GROUP BY p.src, p.dst"
            })
    void aStageKeepsEveryGroupThatItsHavingDoes(String groups) {
        run(
                "WITH g AS (SELECT " + groups + " HAVING count(*) > 1)"
                        + " SELECT * FROM g a JOIN g b ON b.src = a.src AND b.n >= a.n WHERE a.src % 7 < 5",
                1);
    }

    /** With no filter and no short list among its readers, nothing could thin the stage. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT src, dst FROM paid GROUP BY src, dst HAVING max(day) > 0",
                "SELECT *, rank() OVER (PARTITION BY src ORDER BY n) AS r FROM (SELECT src, dst, max(id) AS n FROM paid GROUP BY 1, 2)"
            })
    void aGroupingThatIsDearToRepeatIsComputedOnceAndWhole(String step) {
        var pairs = "WITH g AS (" + step + ") SELECT * FROM g a JOIN g b ON b.src = a.dst";
        assertTrue(run(pairs, 1).get(0).remark().startsWith("not thinned"));
        assertTrue(run(pairs + " WHERE a.src < 10", 1).get(0).rows() <= 200);
    }

    /** Only the accounts 0 to 3 have such rows. */
    @Test
    void aFilterOnSeveralColumnsEntersOnlyIfEveryReaderHasIt() {
        var one = NUMBERED + "SELECT * FROM g a JOIN g b ON b.src = a.dst WHERE a.n > a.src";
        var both = one + " AND b.n > b.src";
        for (var stored :
                Map.of(one, "12,000 computed rows", both, "10 computed rows").entrySet()) {
            var sql = stored.getKey();
            var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
            var text = outcome.report().estimate().text();
            assertTrue(text.contains(stored.getValue()), text);
        }
    }

    /** The other reader is in a subquery, needs every group, keeps the rows that have no partner, or is in another stage. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                " AND a.n <= (SELECT count(*) FROM g) - 11990",
                " UNION ALL SELECT src, dst, n, n FROM g",
                " UNION ALL SELECT src, dst, n, flag FROM g LEFT JOIN flags ON account = src AND flag < 5",
                " UNION ALL SELECT flag, dst, n, n FROM flags LEFT JOIN g ON account = src WHERE flag > 700",
                " UNION ALL SELECT flag, 0, 0, 0 FROM flags WHERE account NOT IN (SELECT src FROM g WHERE n = 2)",
                " UNION ALL SELECT account, dst, n, n FROM (FROM g ORDER BY src DESC, n LIMIT 9) JOIN flags ON flag = n"
            })
    void noReaderMissesAGroup(String more) {
        var sql = NUMBERED + TWO_HOPS + more;
        Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** A group that had lost some of its rows would divide by zero. */
    @Test
    void aStageIsNotThinnedWhereAPartOfAGroupCouldRaiseAnError() {
        var scan =
                run("""
                WITH g AS (SELECT src, dst, count(*) OVER w AS size, row_number() OVER (PARTITION BY src ORDER BY id) AS n
                           FROM paid WINDOW w AS (PARTITION BY src))
                """ + TWO_HOPS + " AND 12 DIV (a.size - b.size + 1) > 0", 1).get(0);
        assertEquals(scan.filteredRows(), scan.rows());
    }

    @Test
    void eachFrontierOfATraceIsComputedOnceAndThinsTheNextHop() {
        var scans = run("""
                WITH one AS (SELECT src, dst, min(id) AS id FROM paid WHERE id < 40 GROUP BY 1, 2),
                two AS (SELECT f.src, p.dst, min(p.id) AS id FROM one f JOIN paid p ON p.src = f.dst AND p.id > f.id GROUP BY 1, 2),
                three AS (SELECT f.src, p.dst, min(p.id) AS id FROM two f JOIN paid p ON p.src = f.dst AND p.id > f.id GROUP BY 1, 2)
                FROM two UNION ALL FROM three""", 2);
        assertEquals(
                3,
                scans.stream()
                        .filter(scan -> !scan.table().equals("computed rows"))
                        .count());
        assertTrue(scans.stream().allMatch(scan -> scan.rows() < 1000), scans::toString);
    }

    /** The paths have two readers, or are the outer rows of a subquery, which Spark copies. Computed keys cannot be thinned. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                PATHS + "SELECT src FROM g UNION ALL SELECT dst FROM g WHERE n > 50",
                PATHS + "SELECT *, (SELECT max(flag) FROM flags WHERE account = src AND flag < n) FROM g",
                "WITH g AS (SELECT DISTINCT least(src, dst) AS src, greatest(src, dst) AS dst, 0 AS n FROM paid) "
                        + TWO_HOPS
            })
    void whatIsCostlyToFindAgainIsAStage(String sql) {
        run(sql, 1);
    }

    /** Paths that a block joins to each other stay in its one round. The division fails only in paths that no reader wants. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                PATHS + TWO_HOPS,
                "WITH g AS (SELECT a.src, 9 DIV a.src AS n FROM paid a JOIN paid b ON b.src = a.dst AND b.id > a.id)"
                        + " SELECT n FROM g WHERE src > 0 UNION ALL SELECT src FROM g"
            })
    void somePathsAreNoStage(String sql) {
        run(sql, 0);
    }

    @Test
    void aRecursionComputesItsStartAndItsEdgesOnce() {
        run("""
                WITH RECURSIVE walk(account, depth) AS (
                  SELECT dst, 0 FROM flags JOIN paid ON src = account WHERE flag < 3
                  UNION ALL SELECT dst, depth + 1 FROM walk JOIN (SELECT DISTINCT src, dst FROM paid) ON src = account WHERE depth < 3)
                SELECT * FROM walk""", 2);
    }

    @Test
    void aRecursionThatIsJoinedTwiceRunsOnce() {
        run("""
                WITH RECURSIVE owned(account, owner, depth) AS (
                  SELECT account, flag % 3, 0 FROM flags
                  UNION ALL SELECT dst, owner, depth + 1 FROM owned JOIN paid ON src = account WHERE depth < 1)
                SELECT id, a.owner FROM paid JOIN owned a ON a.account = src JOIN owned b ON b.account = dst AND b.owner = a.owner""", 1);
    }

    @Test
    void planningRunsNothing() {
        var query = spark.sql(NUMBERED + TWO_HOPS);
        Hypercube.expect(query);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            int firstRdd = spark.sparkContext().newRddId();
            assertFalse(query.queryExecution().executedPlan().toString().contains("ReducedQuery"));
            assertEquals(firstRdd + 1, spark.sparkContext().newRddId());
            assertFalse(watch.reduction().layout().isPresent());

            query.collectAsList();
            assertTrue(query.queryExecution().executedPlan().toString().contains("ReducedQuery"));
        }
    }

    /** Gives the query's scans, of which the first stage's come first. */
    private List<ScanEstimate> run(String sql, int stages) {
        var outcome = Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
        assertFalse(outcome.answer().rows().isEmpty());
        assertEquals(
                stages,
                SharedSubplan.allIn(spark.sql(sql).queryExecution().optimizedPlan())
                        .size());
        return outcome.report().estimate().scans();
    }
}
