package hypercube.core.round;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.shuffle.Slice;
import hypercube.core.tile.Hash;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LotsTest {
    private static final int TAKERS = 2;

    @Test
    void aLotThatIsTooDearToCutFinelyIsCutCoarsely() {
        long cutCoarsely = LongStream.range(0, 20)
                .parallel()
                .mapToObj(seed -> Shuffle.draw(new Random(Hash.route(seed))))
                .flatMap(Optional::stream)
                .filter(LotsTest::isCutForOneRowLess)
                .count();
        assertTrue(cutCoarsely > 0);
    }

    private static boolean isCutForOneRowLess(Shuffle shuffle) {
        var fine = new Lots(shuffle.plan(), shuffle.totals(), 2);
        if (fine.unattended().isEmpty() || fine.cut(fine.get(0), Long.MAX_VALUE, TAKERS, 1) == 1) {
            return false;
        }
        var coarse = new Lots(shuffle.plan(), shuffle.totals(), 2);
        int parts = coarse.cut(coarse.get(0), fine.owedRows() - coarse.owedRows() - 1, TAKERS, 1);
        assertTrue(parts == 1 || coarse.owedRows() < fine.owedRows());
        assertEquals(shuffle.coveredOnce(waiting(fine)), shuffle.coveredOnce(waiting(coarse)));
        return parts > 1;
    }

    private static Stream<Slice> waiting(Lots lots) {
        return lots.unattended().stream().flatMap(lot -> lot.waiting.stream());
    }
}
