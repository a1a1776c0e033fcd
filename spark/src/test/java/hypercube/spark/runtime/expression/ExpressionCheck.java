package hypercube.spark.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.ColumnSource;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.spark.runtime.codegen.ColumnPacker;
import hypercube.spark.runtime.columnar.BatchRowView;
import hypercube.spark.runtime.columnar.Batches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.codegen.GenerateUnsafeProjection;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructField;

/** Compares an expression's kernels with Spark's own code, which reads the table's rows as they were made. */
final class ExpressionCheck {
    private static final int BATCHES = 3;

    private record Failure(Class<?> type, String condition) {
        static Failure of(Exception error) {
            return new Failure(
                    error.getClass(),
                    error instanceof SparkThrowable known ? known.getCondition() + known.getMessageParameters() : "");
        }
    }

    /** The table's columns, as a tile and as a shard hold them. */
    record Sources(FuzzedTable table, List<ColumnSource> flat, List<ColumnSource> packed) {
        /** Each row is there twice, so that the strings get dictionaries. */
        static Sources of(FuzzedTable table) {
            List<DataType> types =
                    Stream.of(table.schema.fields()).map(StructField::dataType).toList();
            var packer = new ColumnPacker(asScala(types).toSeq(), FuzzedTable.ROWS);
            Stream.concat(table.rows.stream(), table.rows.stream()).forEach(packer::add);
            var sources = new Sources(table, new ArrayList<>(), new ArrayList<>());
            WordColumn[] columns = packer.result().columns();
            for (int column = 0; column < columns.length; column++) {
                sources.flat.add(Batches.source(new ColumnSource.Flat(columns[column]), types.get(column)));
                sources.packed.add(Batches.source(PackedColumn.of(columns[column]), types.get(column)));
            }
            return sources;
        }
    }

    private final Sources sources;
    private final Expression expression;
    private final Random random;
    private final List<Object> expected = new ArrayList<>();

    ExpressionCheck(Sources sources, Expression expression, Random random) {
        this.sources = sources;
        this.expression = expression;
        this.random = random;
        var projection =
                GenerateUnsafeProjection.generate(asScala(List.of(expression)).toSeq(), false);
        for (InternalRow row : sources.table.rows) {
            try {
                expected.add(projection.apply(row).copy().get(0, expression.dataType()));
            } catch (Exception error) {
                expected.add(Failure.of(error));
            }
        }
    }

    /** Checks kernels that have nothing to fall back on. Returns for how many rows they gave a value other than null. */
    long checkKernels(VectorExpression kernels) {
        int[] handled = allRows().filter(row -> handles(kernels, row)).toArray();
        checkBatches(kernels, handled);
        return IntStream.of(handled).filter(row -> expected.get(row) != null).count();
    }

    /** A batch raises the error of its first row that has one, and an instance is as good afterwards as before. */
    void checkWhole(VectorExpression whole) {
        for (int turn = 0; turn < BATCHES; turn++) {
            int[] rows = random.ints(RowBatch.MOST_ROWS >> 4 * turn, 0, FuzzedTable.ROWS)
                    .toArray();
            IntStream.of(rows).filter(this::fails).findFirst().ifPresent(row -> {
                var error = assertThrows(
                        Exception.class, () -> whole.evaluate(batch(sources.packed, rows)), () -> describe(row));
                assertEquals(expected.get(row), Failure.of(error), () -> describe(row));
            });
        }
        checkBatches(whole, allRows().filter(row -> !fails(row)).toArray());
    }

    /** A column of this batch has no mask of nulls unless it needs one. */
    private boolean handles(VectorExpression kernels, int row) {
        int[] rows = {row};
        List<ColumnSource> lean = sources.flat.stream()
                .<ColumnSource>map(source -> (picks, from, count) ->
                        source.gather(picks, from, count).gather(new int[count], count))
                .toList();
        try {
            check(kernels, lean, rows);
            return true;
        } catch (ArithmeticException declined) {
            return false;
        }
    }

    private void checkBatches(VectorExpression actual, int[] candidates) {
        for (int turn = 0; turn <= BATCHES && candidates.length > 0; turn++) {
            int size = turn % 2 == 0 ? random.nextInt(1, RowBatch.MOST_ROWS) : RowBatch.MOST_ROWS;
            int[] rows = random.ints(size, 0, candidates.length)
                    .map(pick -> candidates[pick])
                    .toArray();
            check(actual, turn == 0 ? sources.flat : sources.packed, rows);
        }
    }

    private void check(VectorExpression actual, List<ColumnSource> columns, int[] rows) {
        WordColumn values = actual.evaluate(batch(columns, rows));
        assertEquals(rows.length, values.words().length);
        var view = new BatchRowView(RowBatch.of(rows.length, values));
        for (int i = 0; i < rows.length; i++) {
            int row = rows[i];
            assertEquals(expected.get(row), view.at(i).get(0, expression.dataType()), () -> describe(row));
            assertEquals(0, values.isNull(i) ? values.words()[i] : 0, () -> "The word of a null in " + describe(row));
        }
        if (expression.dataType().typeName().equals("boolean")) {
            int[] passing = new int[rows.length];
            int count = actual.select(batch(columns, rows), passing);
            var truths = IntStream.range(0, rows.length).filter(i -> Boolean.TRUE.equals(expected.get(rows[i])));
            assertArrayEquals(truths.toArray(), Arrays.copyOf(passing, count), () -> "The filter " + expression);
        }
    }

    private boolean fails(int row) {
        return expected.get(row) instanceof Failure;
    }

    private String describe(int row) {
        var inputs = IntStream.of(new ExpressionInputs(expression).ordinals())
                .mapToObj(column -> sources.table
                        .rows
                        .get(row)
                        .get(column, sources.table.schema.apply(column).dataType()));
        return expression + " of " + inputs.toList();
    }

    private static IntStream allRows() {
        return IntStream.range(0, FuzzedTable.ROWS);
    }

    private static RowBatch batch(List<ColumnSource> columns, int[] rows) {
        return new RowBatch(
                rows.length,
                columns.stream().map(source -> new BatchColumn(source, rows)).toList());
    }
}
