package hypercube.spark.fuzz;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.LocalSpark;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random queries give what the oracles give, in the rounds and with the rows that the engine promised. For other seeds,
 * see {@code fuzzing/queries}.
 */
@Tag("slow")
class FuzzerTest {
    @Test
    void randomQueriesAgreeWithTheOracles() throws Exception {
        assertEquals(
                List.of(),
                Fuzzer.run(LocalSpark.session(), 0, 480, LocalSpark.CORES).objections());
    }

    @Test
    void soDoMoreSingleBlocks() throws Exception {
        assertEquals(
                List.of(),
                Fuzzer.runSingleBlocks(LocalSpark.session(), 640, 480, LocalSpark.CORES)
                        .objections());
    }

    @Test
    void soDoQueriesThatRenameColumnsAndSubplans() throws Exception {
        var tally = Fuzzer.run(
                LocalSpark.session(), Cases.FIRST_RENAMING_SEED + Cases.SEEDS_PER_DATABASE, 140, LocalSpark.CORES);
        assertEquals(List.of(), tally.objections());
        for (String construct : List.of("USING", "NATURAL", "view_", "t.a, t.a AS b")) {
            assertTrue(tally.of("with " + construct) > 0, construct);
        }
    }

    @Test
    void soTheyDoOnThreeExecutorsOfTwoCores() throws Exception {
        try (var cluster = Fuzzer.cluster(3, 2)) {
            assertEquals(
                    List.of(), Fuzzer.run(cluster, 480, 160, LocalSpark.CORES).objections());
        }
    }

    /** Stock Spark applies this query's correlated LIMIT to the whole table, and so never meets the row that fails. */
    @Test
    void anErrorThatSparkMissesByABugOfItsOwnIsNoFailure() throws Exception {
        assertEquals(1, Fuzzer.run(LocalSpark.session(), 3201747, 1, 1).of(Excuse.ERROR_MISSED_BY_SPARK.words));
    }

    /** For a tiny DECIMAL(38, 18), stock Spark rounds {@code y * 2} to zero, and so loses the rows with {@code y * 2 > y}. */
    @Test
    void norIsARowThatSparkLosesByRounding() throws Exception {
        var tally = Fuzzer.run(LocalSpark.session(), 574, 1, 1);
        assertEquals(1, tally.of(Excuse.ORACLE_ROUNDS.words));
    }

    @Test
    void soDoWholeBatchesWhileTablesGrowAndAnExecutorDies() throws Exception {
        try (var cluster = Fuzzer.cluster(3, 2)) {
            var tally = BatchFuzzer.run(cluster, 0, 2, LocalSpark.CORES);
            assertEquals(List.of(), BatchFuzzer.objections(tally));
            assertTrue(tally.of(Court.MET_A_LOSS) > 0);
        }
    }

    @Test
    void soDoBatchesOfLayeredQueries() throws Exception {
        try (var cluster = Fuzzer.cluster(3, 2)) {
            var tally = BatchFuzzer.runLayered(cluster, 0, 1, LocalSpark.CORES);
            assertEquals(List.of(), ReductionCoverage.objections(tally));
            assertTrue(tally.of(Court.MET_A_LOSS) > 0);
        }
    }

    @Test
    void soDoBatchesThatShareFactsWhileAnExecutorDies() throws Exception {
        try (var cluster = Fuzzer.cluster(3, 2)) {
            var tally = BatchFuzzer.runLayered(cluster, Cases.FIRST_FACTS_SEED + 4, 1, LocalSpark.CORES);
            assertEquals(List.of(), ReductionCoverage.objections(tally));
            assertTrue(tally.of(Court.MET_A_LOSS) > 0);
            assertTrue(tally.of(ReductionCoverage.WITH_FACTS) > 0);
        }
    }

    @Test
    void soDoBatchesThatLookPartnersUpInTheShards() throws Exception {
        var tally = BatchFuzzer.runLayered(LocalSpark.session(), Cases.FIRST_PARTNERS_SEED, 1, LocalSpark.CORES);
        assertEquals(List.of(), ReductionCoverage.objections(tally));
        assertTrue(tally.of(ReductionCoverage.WITH_FACTS) > 0);
    }

    @Test
    void aRunWithTooManyExcusesFails() {
        for (Excuse excuse : Excuse.values()) {
            var tally = new FuzzTally();
            for (int i = 0; i < 100; i++) {
                List.of(FuzzTally.QUERIES, Court.NOT_EMPTY, Court.IN_THE_CUBE).forEach(tally::count);
            }
            assertEquals(List.of(), tally.objections());
            for (int i = 0; i < 6; i++) tally.count(excuse.words);
            assertEquals(List.of("too often, " + excuse.words), tally.objections());
        }
    }
}
