package hypercube.core;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.Trial.Feature;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Whatever the routing, every output tuple has exactly one owner, and the owner has its rows. */
class OneOwnerTest {
    @TempDir
    private Path scratch;

    @Test
    void underEachMeans() {
        var met = EnumSet.noneOf(Feature.class);
        trials(0, 256).forEach(met::addAll);
        assertEquals(EnumSet.allOf(Feature.class), met);
    }

    /** {@code -Dtrials=100000} for a long run. */
    @Test
    @Tag("slow")
    void underEveryCombinationOfMeans() {
        List<Set<Feature>> trials = trials(256, Integer.getInteger("trials", 8_000));
        long combinations = trials.stream()
                .map(met -> met.stream().filter(Trial.SWITCHED::contains).toList())
                .distinct()
                .count();
        for (Feature feature : Feature.values()) {
            System.out.printf(
                    "%s in %d trials%n",
                    feature,
                    trials.stream().filter(met -> met.contains(feature)).count());
        }
        assertEquals(1 << Trial.SWITCHED.size(), combinations);
        assertTrue(trials.stream().filter(Set::isEmpty).count() < trials.size() / 2, "too many trials showed nothing");
    }

    private List<Set<Feature>> trials(long firstSeed, int count) {
        return LongStream.range(firstSeed, firstSeed + count)
                .parallel()
                .mapToObj(seed ->
                        assertDoesNotThrow(() -> new Trial(seed).check(scratch.resolve("" + seed)), "seed " + seed))
                .toList();
    }
}
