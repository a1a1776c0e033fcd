package hypercube.core.vector.join;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.shuffle.MemoryBudget;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.IdleCores;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.RandomRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The condition is slow for as long as no other core has been asked for, so no test here depends on a time. */
@Tag("slow")
class ParallelProbeTest {
    private static final List<ValueKind> WORDS = List.of(ValueKind.EXACT);
    private static final int CORES = 3;
    private static final int ROWS = 2500;

    private final Semaphore idle = new Semaphore(CORES);
    private volatile boolean hasShared;
    private long failingRow = -1;

    private final IdleCores cores = new IdleCores() {
        @Override
        public int cores() {
            return CORES;
        }

        @Override
        public boolean tryStart(Runnable work, Runnable whenFree) {
            hasShared = true;
            boolean isIdle = idle.tryAcquire();
            if (isIdle) {
                new Thread(() -> {
                            work.run();
                            idle.release();
                            whenFree.run();
                        })
                        .start();
            }
            return isIdle;
        }
    };

    @AfterEach
    void noOtherThreadOutlastsTheJoin() {
        assertTrue(hasShared);
        assertEquals(CORES, idle.availablePermits());
    }

    @ParameterizedTest
    @EnumSource(names = "NULL_AWARE_ANTI", mode = EnumSource.Mode.EXCLUDE)
    void otherCoresChangeNeitherTheRowsNorTheirOrder(JoinKind kind) {
        var kinds = join(kind).resultKinds();
        assertIterableEquals(
                RandomRows.drain(open(kind, IdleCores.NONE), kinds), RandomRows.drain(open(kind, cores), kinds));
    }

    @Test
    void theTaskJoinsByItselfWhileNoCoreIsIdle() {
        var kinds = join(JoinKind.FULL_OUTER).resultKinds();
        idle.drainPermits();
        assertIterableEquals(
                RandomRows.drain(open(JoinKind.FULL_OUTER, IdleCores.NONE), kinds),
                RandomRows.drain(open(JoinKind.FULL_OUTER, cores), kinds));
        idle.release(CORES);
    }

    @ParameterizedTest
    @EnumSource(names = {"PROBE_OUTER", "EXISTENCE"})
    void anErrorComesAfterAllTheRowsBeforeIt(JoinKind kind) {
        failingRow = 2000;
        assertEquals(rowsBeforeTheError(open(kind, IdleCores.NONE)), rowsBeforeTheError(open(kind, cores)));
    }

    @Test
    void closingItHalfWayEndsTheOtherThreads() {
        try (Operator joined = open(JoinKind.PROBE_OUTER, cores)) {
            while (!hasShared) {
                assertTrue(joined.next().size() > 0);
            }
        }
    }

    private static List<Long> rowsBeforeTheError(Operator joined) {
        var rows = new ArrayList<Long>();
        try (joined) {
            assertThrows(ArithmeticException.class, () -> {
                for (RowBatch batch = joined.next(); batch != null; batch = joined.next()) {
                    Arrays.stream(batch.values(0).words()).forEach(rows::add);
                }
            });
        }
        return rows;
    }

    private static HashJoin join(JoinKind kind) {
        return new HashJoin(kind, WORDS, new int[0], WORDS, new int[0], HashJoin.NO_ORDER);
    }

    private Operator open(JoinKind kind, IdleCores lent) {
        var memory = new MemoryBudget() {
            @Override
            public boolean tryReserve(long bytes) {
                return true;
            }

            @Override
            public void release(long bytes) {}
        };
        var rows = new RandomRows(
                WORDS, LongStream.range(0, ROWS).mapToObj(List::<Object>of).toList());
        var context = new OperatorContext(memory, null, () -> {}, lent);
        return join(kind).open(rows.open(new Random(1)), rows.open(new Random(2)), condition(lent == cores), context);
    }

    /** Some rows of each side have no partner. */
    private PairCondition condition(boolean isSlowAlone) {
        var isInUse = new AtomicBoolean();
        return new PairCondition(
                pairs -> {
                    assertFalse(isInUse.getAndSet(true), "Two threads share one condition");
                    if (isSlowAlone && !hasShared) {
                        LockSupport.parkNanos(2_000_000);
                    }
                    long[] own = pairs.values(0).words();
                    long[] other = pairs.values(1).words();
                    long[] verdicts = new long[pairs.size()];
                    Arrays.setAll(verdicts, row -> own[row] % 3 > 0 && (own[row] + other[row]) % 900 == 0 ? 1 : 0);
                    isInUse.set(false);
                    if (Arrays.stream(own).anyMatch(row -> row == failingRow)) {
                        throw new ArithmeticException();
                    }
                    return new WordColumn(verdicts, null, null);
                },
                List.of(),
                () -> condition(isSlowAlone));
    }
}
