package hypercube.core.schedule;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.join.PartRange;
import hypercube.core.shuffle.Slice;
import hypercube.core.tile.WordHash;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FetchGroupQueueTest {
    private static final int TAKERS = 2;

    @Test
    void aGroupThatIsTooCostlyToCutFinelyIsCutCoarsely() {
        long cutCoarsely = LongStream.range(0, 20)
                .parallel()
                .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
                .flatMap(Optional::stream)
                .filter(FetchGroupQueueTest::isCutForOneRowLess)
                .count();
        assertTrue(cutCoarsely > 0);
    }

    @Test
    void theLastPiecesOfAGroupNeedFewerRowsThanAll() {
        long cheaper = LongStream.range(0, 60)
                .parallel()
                .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
                .flatMap(Optional::stream)
                .filter(FetchGroupQueueTest::isTailCheaper)
                .count();
        assertTrue(cheaper > 0);
    }

    @Test
    void aPieceThatHoldsAHeavyKeyIsCutForAllCores() {
        long cut = LongStream.range(0, 300)
                .parallel()
                .mapToObj(seed -> Shuffle.draw(new Random(WordHash.route(seed))))
                .flatMap(Optional::stream)
                .filter(shuffle -> shuffle.plan().outOfCoreSlices() == 1)
                .filter(shuffle -> waiting(new FetchGroupQueue(shuffle.plan(), shuffle.totals(), 1, 4))
                        .anyMatch(slice -> slice.parts().to() == PartRange.COUNT / 4))
                .count();
        assertTrue(cut > 0);
    }

    private static boolean isTailCheaper(Shuffle shuffle) {
        var groups = new FetchGroupQueue(shuffle.plan(), shuffle.totals(), 2, 1);
        if (groups.unattended().isEmpty()) {
            return false;
        }
        var before = shuffle.coveredOnce(waiting(groups));
        long rows = groups.tailRows(groups.get(0), 1);
        assertEquals(rows, groups.splitOff(groups.get(0), 1).rows());
        assertEquals(before, shuffle.coveredOnce(waiting(groups)));
        return rows < groups.get(0).rows();
    }

    private static boolean isCutForOneRowLess(Shuffle shuffle) {
        var fine = new FetchGroupQueue(shuffle.plan(), shuffle.totals(), 2, 1);
        if (fine.unattended().isEmpty() || fine.cut(fine.get(0), Long.MAX_VALUE, TAKERS, 1) == 1) {
            return false;
        }
        var coarse = new FetchGroupQueue(shuffle.plan(), shuffle.totals(), 2, 1);
        int parts = coarse.cut(coarse.get(0), fine.owedRows() - coarse.owedRows() - 1, TAKERS, 1);
        assertTrue(parts == 1 || coarse.owedRows() < fine.owedRows());
        assertEquals(shuffle.coveredOnce(waiting(fine)), shuffle.coveredOnce(waiting(coarse)));
        return parts > 1;
    }

    private static Stream<Slice> waiting(FetchGroupQueue groups) {
        return groups.unattended().stream().flatMap(group -> group.waiting.stream());
    }
}
