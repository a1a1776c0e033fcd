package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.ReductionFigures;
import hypercube.core.report.ReductionReport;
import hypercube.spark.fuzz.Snapshots;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;

/** What a query of a batch tells before its layout is built, and before its first pass. */
class CeilingsTest {
    private static final int ROWS = 300;
    private static final String RING =
            "SELECT count(*) FROM t a JOIN t b ON a.dst = b.src" + " JOIN t c ON b.dst = c.src AND c.dst = a.src";

    @Test
    void everyQueryIsToldTheLayoutsRowsWithAsManyInReserve() {
        var spark = batch(RING);
        var first = Outcome.of(spark, RING).report();
        assertEquals(2 * ROWS, first.layoutRows());
        assertEquals(
                2 * first.layoutRows(), first.reduction().layout().orElseThrow().rows());
        assertWithinCeilings(first.reduction());
        assertEquals(
                first.reduction().layout(),
                Outcome.of(spark, RING).report().reduction().layout());
    }

    @Test
    void theCeilingsIncludeACoveringQueryAndEveryReduction() {
        var one = RING + " WHERE a.id > 10";
        var other = RING + " WHERE a.id > 20";
        var alone = assertWithinCeilings(Outcome.of(batch(one), one).report().reduction());

        var spark = batch(one, other);
        var report = Outcome.of(spark, one).report();
        assertTrue(report.estimate().text().contains("covering query"));
        var covered = assertWithinCeilings(report.reduction());
        assertEquals(new ReductionFigures(3 * ROWS, 3 * alone.passes(), 3 * alone.filterBytes()), covered);

        var both = Outcome.of(spark, "SELECT (%s), (%s)".formatted(one, other)).report();
        assertEquals(covered.plus(covered), assertWithinCeilings(both.reduction()));

        var united = Outcome.of(spark, one + " UNION ALL " + other).report();
        assertEquals(2 * alone.rows(), assertWithinCeilings(united.reduction()).rows());
    }

    /** The first pass tries the filters on a sample, so this reduction never gets past it. */
    @Test
    void theCeilingsAreToldEvenIfTheFirstPassFails() {
        var sql = RING + " WHERE a.id / (a.small - 1) > 0";
        var spark = batch(sql);
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            assertThrows(Exception.class, () -> spark.sql(sql).collectAsList());
            assertTrue(watch.reduction().ceilings().isPresent());
            assertFalse(watch.reduction().measured().isPresent());
            assertFalse(watch.phase().equals("reducing"));
        }
    }

    private static ReductionFigures assertWithinCeilings(ReductionReport report) {
        var most = report.ceilings().orElseThrow();
        var measured = report.measured().orElseThrow();
        assertTrue(0 < measured.rows() && measured.rows() <= most.rows(), report::toString);
        assertTrue(0 < measured.passes() && measured.passes() <= most.passes(), report::toString);
        assertTrue(0 < measured.filterBytes() && measured.filterBytes() <= most.filterBytes(), report::toString);
        return most;
    }

    private static SparkSession batch(String... queries) {
        var spark = LocalSpark.session(
                Map.of("spark.hypercube.eager", true, "spark.hypercube.share", true, "spark.hypercube.shards", 3));
        var rows = spark.sql(
                "SELECT id, id % 17 AS src, id * 7 % 19 AS dst, 1 + id DIV 1000 AS small FROM range(" + ROWS + ")");
        Snapshots.hold(rows, 2).createOrReplaceTempView("t");
        Stream.of(queries).map(spark::sql).forEach(Hypercube::expect);
        return spark;
    }
}
