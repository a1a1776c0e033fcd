package hypercube.core.vector.spill;

import static hypercube.core.vector.ValueKind.BYTES;
import static hypercube.core.vector.ValueKind.EXACT;
import static hypercube.core.vector.ValueKind.FLOATING;
import static hypercube.core.vector.ValueKind.OPAQUE;
import static hypercube.core.vector.ValueKind.WIDE_DECIMAL;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.tile.CorruptBlockException;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.aggregate.Aggregate;
import hypercube.core.vector.aggregate.Aggregation;
import hypercube.core.vector.aggregate.SumRange;
import hypercube.core.vector.sort.SortKey;
import hypercube.core.vector.sort.SortOperator;
import hypercube.core.vector.window.FrameBound;
import hypercube.core.vector.window.WindowFunction;
import hypercube.core.vector.window.WindowOperator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Memory, files and cancellation. The spark module compares these operators' results with Spark's. */
@Tag("slow")
class SpillingOperatorsTest {
    private static final List<ValueKind> KINDS = List.of(EXACT, BYTES, FLOATING, WIDE_DECIMAL, OPAQUE);
    private static final RandomRows ROWS = RandomRows.of(new Random(1), KINDS, 90_000, 600);
    private static final List<Aggregate> AGGREGATES = List.of(
            new Aggregate.FloatingSum(2, false),
            new Aggregate.ExactSum(3, new SumRange.Digits(38, WIDE_DECIMAL, false), false),
            new Aggregate.ExtremeBy(4, 2, true),
            new Aggregate.NthValue(4, 1, true, true));
    private static final Aggregation AGGREGATION = new Aggregation(KINDS, new int[] {0, 1}, AGGREGATES);
    private static final List<SortKey> ORDER = List.of(new SortKey(1, BYTES, true, false));

    @TempDir
    Path scratch;

    private final CountingMemory memory = new CountingMemory();
    private int files;
    private long checks;
    private long cancelledAt = Long.MAX_VALUE;

    enum Subject {
        AGGREGATE,
        SORT,
        TOP,
        WINDOW
    }

    @ParameterizedTest
    @EnumSource
    void givesTheSameRowsInTheSameOrderWhateverTheMemory(Subject subject) {
        List<List<Object>> expected = RandomRows.drain(open(subject, Long.MAX_VALUE), resultKinds(subject));
        assertEquals(0, files);
        for (long limit : new long[] {0, memory.mostHeldBytes / 3}) {
            files = 0;
            assertIterableEquals(expected, RandomRows.drain(open(subject, limit), resultKinds(subject)));
            assertTrue(files > 0, "It spilled");
            assertNothingIsLeft();
        }
    }

    @ParameterizedTest
    @EnumSource
    void leavesNothingBehindWhereverItIsCancelled(Subject subject) {
        run(subject);
        long allChecks = checks;
        assertTrue(allChecks > ROWS.rows().size() / RowBatch.MOST_ROWS, "It checks for each batch");
        for (int fifth = 1; fifth <= 5; fifth++) {
            checks = 0;
            cancelledAt = allChecks * fifth / 5;
            assertThrows(CancellationException.class, () -> run(subject));
            assertNothingIsLeft();
        }
    }

    @Test
    void refusesADamagedFile() throws IOException {
        try (var spilled = new SpilledRows(KINDS, context(0))) {
            spilled.drain(ROWS.open(new Random(3)));
            byte[] bytes = Files.readAllBytes(scratch.resolve("0"));
            bytes[bytes.length / 2] ^= 1;
            Files.write(scratch.resolve("0"), bytes);
            assertThrows(CorruptBlockException.class, () -> RandomRows.drain(spilled.read(), KINDS));
        }
    }

    private void run(Subject subject) {
        RandomRows.drain(open(subject, 1 << 20), List.of());
    }

    private void assertNothingIsLeft() {
        assertEquals(0, memory.heldBytes);
        assertEquals(List.of(), List.of(scratch.toFile().list()));
    }

    private Operator open(Subject subject, long limit) {
        Operator input = ROWS.open(new Random(2));
        OperatorContext context = context(limit);
        List<WindowFunction> functions = AGGREGATES.stream()
                .<WindowFunction>map(aggregate -> new WindowFunction.Framed(
                        aggregate,
                        aggregate instanceof Aggregate.FloatingSum
                                ? new FrameBound.Unbounded()
                                : new FrameBound.Rows(-7_000),
                        new FrameBound.Rows(3)))
                .toList();
        return switch (subject) {
            case AGGREGATE -> AGGREGATION.open(input, new int[0], context);
            case SORT -> new SortOperator(input, KINDS, ORDER, SortOperator.NO_LIMIT, context);
            case TOP -> new SortOperator(input, KINDS, ORDER, 9_000, context);
            case WINDOW -> new WindowOperator(input, KINDS, new int[0], List.of(), functions, context);
        };
    }

    private static List<ValueKind> resultKinds(Subject subject) {
        return switch (subject) {
            case AGGREGATE -> AGGREGATION.resultKinds();
            case SORT, TOP -> KINDS;
            case WINDOW -> new Aggregation(KINDS, new int[] {0, 1, 2, 3, 4}, AGGREGATES).resultKinds();
        };
    }

    private OperatorContext context(long limit) {
        return new OperatorContext(memory.capped(limit), () -> scratch.resolve(String.valueOf(files++)), () -> {
            if (++checks >= cancelledAt) {
                throw new CancellationException();
            }
        });
    }
}
