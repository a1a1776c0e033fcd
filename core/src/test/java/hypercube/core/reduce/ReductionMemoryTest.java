package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReductionMemoryTest {
    private static final long WORKING = 1 << 20;

    @Test
    void selectiveReductionsPassThoseThatWaitForBitmaps() {
        var memory = new ReductionMemory(WORKING, 2);
        assertTrue(memory.new Loans(true, WORKING, WORKING / 2).begin(WORKING).isDone());
        assertFalse(memory.new Loans(true, WORKING, WORKING / 2).begin(WORKING).isDone());
        var small = Stream.generate(() -> memory.new Loans(true, WORKING, WORKING / 2).begin(0))
                .limit(300);
        assertEquals(256, small.filter(CompletableFuture::isDone).count());
    }

    @Test
    void oneThatOutgrowsItsLoanWaitsOnTheFirstMemberAlone() {
        var memory = new ReductionMemory(WORKING, 2);
        var large = memory.new Loans(true, WORKING, WORKING / 2);
        var first = memory.new Loans(true, WORKING, WORKING / 2);
        var other = memory.new Loans(false, WORKING, WORKING / 2);
        large.begin(WORKING);
        first.begin(0);
        other.begin(0);
        assertTrue(first.beforePass(0, WORKING / 512, WORKING / 4).isEmpty());
        var granted = first.beforePass(0, WORKING / 512 + 1, WORKING / 4).orElseThrow();
        assertTrue(other.beforePass(0, WORKING / 512 + 1, WORKING / 4)
                .orElseThrow()
                .isDone());
        assertFalse(granted.isDone());
        assertTrue(large.beforePass(0, 0, WORKING / 4).isEmpty(), "a loan shrinks without a wait");
        assertTrue(granted.isDone() && !granted.isCompletedExceptionally());
    }

    @Test
    void inAnyOrderOfPassesMasksAndCancellationsSomeReductionCanGoOn() {
        for (int seed = 0; seed < 30; seed++) {
            var random = new Random(seed);
            var memory = new ReductionMemory(WORKING, 2);
            Map<ReductionMemory.Loans, CompletableFuture<Void>> awaited = new LinkedHashMap<>();
            while (awaited.size() < 400) {
                var loans = memory.new Loans(true, WORKING, WORKING >> random.nextInt(12));
                awaited.put(loans, loans.begin(random.nextInt(20) == 0 ? WORKING : 0));
            }
            while (!awaited.isEmpty()) {
                var all = new ArrayList<>(awaited.keySet());
                var ready = all.stream()
                        .filter(loans -> awaited.get(loans).isDone())
                        .toList();
                assertFalse(ready.isEmpty(), "all wait, with seed " + seed);
                var loans = ready.get(random.nextInt(ready.size()));
                long bytes = WORKING >> random.nextInt(20);
                int action = random.nextInt(30);
                if (action < 4) {
                    var ending = action == 0 ? all.get(random.nextInt(all.size())) : loans;
                    ending.close();
                    awaited.remove(ending);
                } else if (action < 10) {
                    awaited.put(loans, loans.borrowForMasks(bytes / 48));
                } else {
                    loans.beforePass(bytes / 2, bytes, 4 * bytes).ifPresent(loan -> awaited.put(loans, loan));
                }
            }
            assertArrayEquals(new int[2], memory.waiting());
            assertTrue(memory.new Loans(true, WORKING, WORKING).begin(WORKING).isDone(), "all has been given back");
        }
    }
}
