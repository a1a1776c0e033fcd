package hypercube.spark.fuzz;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.NullLogicFuzzer.Result;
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
