package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Cells whose memory holds one region's indexes, so that cores wait for each other at the end of every region. */
@Tag("slow")
class LargeCellsTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({"01-triangle, 2600000", "05-cross-border-triangle, 3400000"})
    void areJoinedRegionByRegion(String name, long cellMemory) throws Exception {
        var sql = Tidemark.query(name);
        var spark = Tidemark.session(Map.of("spark.hypercube.workers", 4, "spark.hypercube.cellMemory", cellMemory));
        var outcome = Outcome.of(spark, sql).assertAnswer(Tidemark.duckDbAnswer(sql));
        String plan = outcome.assertOneRound().report().estimate().text();
        assertTrue(plan.contains("one region at a time"), plan);
    }
}
