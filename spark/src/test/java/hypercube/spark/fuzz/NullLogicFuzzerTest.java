package hypercube.spark.fuzz;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.NullLogicFuzzer.Result;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** For other seeds, see {@code fuzzing/queries nulls}. */
@Tag("slow")
class NullLogicFuzzerTest {
    @ParameterizedTest
    @ValueSource(ints = {0, NullLogicFuzzer.FIRST_NARROW_SEED})
    void queriesAboutNullsAndEmptyInputsAgreeWithDuckDb(int firstSeed) throws Exception {
        var counts = new NullLogicFuzzer(LocalSpark::session, firstSeed, 80).run(LocalSpark.CORES);
        assertFalse(counts.containsKey(Result.WRONG) || counts.containsKey(Result.OUR_ERROR), counts::toString);
        assertTrue(counts.get(Result.AGREED) >= 72, counts::toString);
    }

    @ParameterizedTest
    @ValueSource(
            ints = {
                NullLogicFuzzer.FIRST_INDEX_SEED,
                NullLogicFuzzer.FIRST_FRAME_SEED,
                NullLogicFuzzer.FIRST_COLLATION_SEED
            })
    void soDoIndexesFramesAndCollationsThatStockSparkGetsWrong(int firstSeed) throws Exception {
        var counts = new NullLogicFuzzer(LocalSpark::session, firstSeed, 40).run(LocalSpark.CORES);
        assertEquals(40, counts.get(Result.AGREED) + counts.getOrDefault(Result.NOT_JUDGED, 0), counts::toString);
        assertTrue(counts.get(Result.AGREED) >= 36, counts::toString);
        var stock = new NullLogicFuzzer(NullLogicFuzzer::stockSession, firstSeed, 40).run(LocalSpark.CORES);
        assertTrue(stock.containsKey(Result.WRONG), stock::toString);
    }

    @Test
    void soDoNestedCorrelations() throws Exception {
        var counts =
                new NullLogicFuzzer(LocalSpark::session, NullLogicFuzzer.FIRST_NESTED_SEED, 60).run(LocalSpark.CORES);
        assertEquals(Map.of(Result.AGREED, 60), counts);
    }

    @Test
    void aCorrelatedLimitMayStandInAnIntersectAll() throws Exception {
        var counts = new NullLogicFuzzer(LocalSpark::session, 1226, 1).run(1);
        assertTrue(counts.containsKey(Result.AGREED), counts::toString);
    }

    @Test
    void stockSparksWrongAnswersAreNoticed() throws Exception {
        var counts = new NullLogicFuzzer(NullLogicFuzzer::stockSession, 20, 22).run(LocalSpark.CORES);
        assertTrue(counts.containsKey(Result.WRONG), counts::toString);
    }
}
