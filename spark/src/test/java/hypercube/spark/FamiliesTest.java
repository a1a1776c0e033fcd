package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Expected queries that differ only in their constants share a round, and none of them suffers for it. */
@Tag("slow")
class FamiliesTest {
    private static final String RING = "SELECT a.id, b.id, c.amount FROM t a JOIN t b ON b.src = a.dst"
            + " JOIN t c ON c.src = b.dst AND c.dst = a.src WHERE ";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.share", true));

    @BeforeEach
    void holdTransfers() {
        var rows = spark.sql("SELECT id, pmod(hash(id), 300) AS src, pmod(hash(id, 1), 300) AS dst,"
                + " 1 + pmod(hash(id, 2), 1000) AS amount, pmod(hash(id, 3), 200) - 100 AS balance FROM range(10000)");
        Snapshots.hold(rows, 4).createOrReplaceTempView("t");
    }

    @Test
    void oneRoundServesAllAndEachIsChargedForIt() {
        var outcomes = night(rings("a.amount >= %d AND b.amount >= a.amount * 0.%<d", 50, 75, 91));

        assertEquals(1, roundsRun(outcomes));
        outcomes.forEach(outcome -> assertEquals(
                outcomes.get(0).figure("physical_rows"),
                outcome.assertOneRound().figure("shuffled_rows")));
    }

    @Test
    void aRatioOfNegativeNumbersIsLoosestAtItsOtherEnd() {
        night(rings("b.balance >= a.balance * 0.%d AND b.balance <= a.balance + 20", 5, 7, 9));
    }

    @Test
    void watchlistsAreJoinedTogether() {
        var lists = Stream.of("= 7", "IN (1, 2, 7)", "IN (9, NULL)").map(list -> RING + "a.src " + list);
        assertEquals(1, roundsRun(night(lists.toList())));
    }

    @Test
    void aQueryThatWasNotExpectedRunsItsOwnRound() {
        var queries = rings("a.amount >= %d", 500, 600, 700, 100);
        queries.subList(0, 3).forEach(sql -> Hypercube.expect(spark.sql(sql)));

        assertEquals(
                2,
                roundsRun(
                        Stream.of(0, 3, 1).map(queries::get).map(this::checked).toList()));
    }

    @Test
    void oneMembersErrorIsNotTheOthers() {
        var queries = rings("1000 / (a.amount - %d) > 2", -1, 7, -5);
        queries.forEach(sql -> Hypercube.expect(spark.sql(sql)));

        checked(queries.get(0));
        assertThrows(Exception.class, () -> Outcome.of(spark, queries.get(1)));
        checked(queries.get(2));
    }

    @Test
    void aSharedRoundThatFailsUnderwayIsNotFollowedByAnotherUnderTheSameEstimate() {
        var queries = rings("1000 / (a.amount - b.amount + %d) > 2", 2000, 1);
        queries.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        var both = spark.sql(RING + "a.amount + 1 = b.amount");
        assertTrue(both.count() > 0, "the second member must divide by zero");

        var failure = assertThrows(Exception.class, () -> Outcome.of(spark, queries.get(0)));
        assertTrue(failure.getMessage().matches("\\[SHARED_JOIN_FAILED] .*DIVIDE_BY_ZERO.*"), failure::toString);
        checked(queries.get(0)).assertOneRound();
    }

    @Test
    void aJoinWithTooManyTuplesIsNotShared() {
        var paths = Stream.of(5, 9)
                .map(
                        "SELECT sum(a.id * c.id) FROM t a JOIN t b ON b.src = a.dst JOIN t c ON c.src = b.dst WHERE a.amount > %d"
                                ::formatted);
        var outcomes = night(paths.toList());

        assertEquals(2, roundsRun(outcomes));
        outcomes.forEach(Outcome::assertOneRound);
    }

    @Test
    void aMemberThatMayNotShuffleSoMuchRunsAlone() {
        var queries = rings("a.amount >= %d AND b.amount >= %<d AND c.amount >= %<d", 100, 900, 200);
        queries.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        checked(queries.get(0));

        try (var watch = Hypercube.watch(spark, estimate -> {
            if (estimate.rows() > 5000) throw new IllegalStateException("over the limit");
        })) {
            spark.sql(queries.get(1)).collectAsList();
            assertTrue(watch.report().shuffledRows() <= 5000);
        }
    }

    private static List<String> rings(String condition, Integer... constants) {
        return Stream.of(constants)
                .map(constant -> RING + condition.formatted(constant))
                .toList();
    }

    private List<Outcome> night(List<String> queries) {
        queries.forEach(sql -> Hypercube.expect(spark.sql(sql)));
        return queries.stream().map(this::checked).toList();
    }

    private Outcome checked(String sql) {
        return Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    private static long roundsRun(List<Outcome> outcomes) {
        return outcomes.stream()
                .filter(outcome -> outcome.figure("physical_rows") > 0)
                .count();
    }
}
