package hypercube.spark.runtime.expression;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.expression.Declined;
import hypercube.spark.limits.BoundedCall;
import hypercube.spark.runtime.columnar.Batches;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CancellationException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.SparkArithmeticException;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the fuzzer cannot see: state, the order of a filter's conditions, large values and cancellation. */
@Tag("slow")
class CompiledExpressionTest {
    private static final RowBatch NULL_ZERO_AND_TWO = RowBatch.of(
            3,
            new WordColumn(new long[] {0, 0, 2}, new boolean[] {true, false, false}, null),
            new WordColumn(new long[] {0, 0, 1}, null, null));

    private final PlannedExpressions planner =
            new PlannedExpressions(StructType.fromDDL("a BIGINT, b BIGINT"), true, "UTC");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "a > 0 AND 4 div b > 0",
                "4 div coalesce(a * 3 - 5, 0) > 0 AND a IS NOT NULL",
                "a div b IS NOT NULL AND a > 0"
            })
    void aFilterRaisesNoErrorForARowThatSparksFilterDropsFirst(String condition) {
        int[] passing = new int[3];
        assertArrayEquals(
                new int[] {2}, Arrays.copyOf(passing, create(condition).select(NULL_ZERO_AND_TWO, passing)));
        assertThrows(SparkArithmeticException.class, () -> create(condition).evaluate(NULL_ZERO_AND_TWO));
    }

    @Test
    void aFilterRaisesTheErrorOfARowThatNothingGuards() {
        VectorExpression filter = create("a >= 0 AND 4 div b > 0");
        assertThrows(SparkArithmeticException.class, () -> filter.select(NULL_ZERO_AND_TWO, new int[3]));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if(b = 0, monotonically_increasing_id(), -1)",
                "coalesce(try_add(9223372036854775807, b), 0) % 7 + bigint(rand(5) * 1e9)"
            })
    void anExpressionWithStateGivesSparksSequence(String sql) {
        VectorExpression ours = create(sql);
        var sparks = UnsafeProjection.create(bound(sql));
        sparks.initialize(7);
        for (int batch = 0; batch < 3; batch++) {
            var expected = LongStream.of(0, 0, 1)
                    .map(b -> sparks.apply(InternalRow.fromSeq(
                                    asScala(List.<Object>of(0L, b)).toSeq()))
                            .getLong(0));
            assertArrayEquals(
                    expected.toArray(), ours.evaluate(NULL_ZERO_AND_TWO).words());
        }
    }

    @Test
    void largeValuesOnTheWayAreNotHeldForAWholeBatch() {
        String sql = "length(repeat('x', int(a)))";
        var lengths = new WordColumn(LongStream.range(100_000, 100_200).toArray(), null, null);
        RowBatch batch = RowBatch.of(200, lengths);
        assertThrows(
                Declined.class,
                () -> new KernelCompiler(() -> {}).compile(bound(sql)).evaluate(batch));
        assertArrayEquals(lengths.words(), create(sql).evaluate(batch).words());
    }

    @Test
    void whatCannotBeComputedForABatchSaysSo() {
        assertTrue(
                CompiledExpression.obstacle(bound("length(input_file_name())")).isDefined());
        assertTrue(CompiledExpression.obstacle(new BoundedCall(bound("repeat('x', int(a))"), false))
                .isDefined());
        assertTrue(CompiledExpression.obstacle(bound("hex(a)")).isEmpty());
    }

    @Test
    void aCancellationIsNotTakenForADeclinedBatch() {
        VectorExpression expression = planner.plan("length(hex(a))", Map.of()).create(0, () -> {
            throw new CancellationException();
        });
        assertThrows(CancellationException.class, () -> expression.evaluate(NULL_ZERO_AND_TWO));
    }

    @Test
    void rowsComeBackFromBatchesAndColumnsAsTheyWere() {
        var table = new FuzzedTable(new Random(1), List.of("UTC"));
        var types = asScala(Stream.of(table.schema.fields())
                        .map(StructField::dataType)
                        .toList())
                .toSeq();
        RowBatch batch = Batches.fromRows(asScala(table.rows.iterator()), types).next();
        var returned = Batches.toRows(Batches.fromColumnar(Batches.toColumnar(batch, types), types), types);
        var toUnsafe = UnsafeProjection.create(table.schema);
        table.rows.forEach(row -> assertEquals(toUnsafe.apply(row), returned.next()));
    }

    private VectorExpression create(String sql) {
        return new CompiledExpression(bound(sql)).create(7, () -> {});
    }

    private Expression bound(String sql) {
        return planner.plan(sql, Map.of()).bound();
    }
}
