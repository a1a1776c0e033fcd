package hypercube.core.vector.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.vector.Operator;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.expression.InputColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ProjectOperatorTest {
    private static final RowBatch NUMBERS =
            RowBatch.of(10, new WordColumn(LongStream.range(0, 10).toArray(), null, null));

    private final List<Long> evaluated = new ArrayList<>();

    /** Each link reads the one before it twice, as a balance is read for its interest and for the next balance. */
    @Test
    void aChainOfColumnsIsComputedOnceForEachRowThatIsLeft() {
        int links = 12;
        VectorExpression twice = batch -> {
            long[] words = batch.values(0).words();
            Arrays.stream(words).forEach(evaluated::add);
            return new WordColumn(words, null, null);
        };
        VectorExpression sum = batch -> {
            long[] left = batch.values(0).words();
            long[] right = batch.values(1).words();
            return new WordColumn(
                    IntStream.range(0, batch.size())
                            .mapToLong(row -> left[row] + right[row])
                            .toArray(),
                    null,
                    null);
        };
        RowBatch chain = NUMBERS;
        for (int link = 0; link < links; link++) {
            chain = project(project(chain, new InputColumn(0), twice), sum);
        }

        assertArrayEquals(new long[] {1 << links, 3 << links}, take(chain, 1, 3).words());
        assertEquals(2 * links, evaluated.size());
    }

    @Test
    void readersOfOverlappingRowsShareTheirValues() {
        var names = project(NUMBERS, batch -> {
            var built = new WordColumnBuilder(batch.size());
            for (long number : batch.values(0).words()) {
                evaluated.add(number);
                byte[] name = ("n" + number).getBytes(UTF_8);
                if (number == 4) built.addNull();
                else built.add(name, 0, name.length);
            }
            return built.build();
        });

        assertEquals(List.of("null"), texts(take(names, 4)));
        assertEquals(List.of("n7", "n2", "n7"), texts(take(names, 7, 2, 7)));
        assertEquals(List.of("n2", "n7"), texts(take(names, 2, 7)));
        assertEquals(List.of("n9", "null", "n2"), texts(take(names, 9, 4, 2)));
        assertEquals(List.of(4L, 7L, 2L, 9L), evaluated);
    }

    private static RowBatch project(RowBatch batch, VectorExpression... values) {
        var input = new Operator() {
            @Override
            public RowBatch next() {
                return batch;
            }

            @Override
            public void close() {}
        };
        return new ProjectOperator(input, List.of(List.of(values))).next();
    }

    private static WordColumn take(RowBatch batch, int... rows) {
        return batch.take(rows, rows.length).values(0);
    }

    private static List<String> texts(WordColumn values) {
        return IntStream.range(0, values.words().length)
                .mapToObj(row -> values.isNull(row)
                        ? "null"
                        : new String(values.heap(), values.offset(row), values.length(row), UTF_8))
                .toList();
    }
}
