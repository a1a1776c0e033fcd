package hypercube.spark.runtime.expression;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.layout.PackedColumn;
import hypercube.core.tile.WordColumn;
import hypercube.core.vector.BatchColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.VectorExpression;
import hypercube.spark.LocalSpark;
import hypercube.spark.runtime.codegen.ColumnPacker;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructField;

/**
 * Prints the thread's CPU time in nanoseconds a row, as the median of several turns, for journal/decisions/kernels.md: Spark's
 * code over its own rows, kernels over words, kernels over a shard, and merely reading the shard's columns.
 */
final class KernelBenchmark {
    private static final int BATCHES = 128;
    private static final int ROWS = BATCHES * RowBatch.MOST_ROWS;

    /** Spark's code reads only so many batches' rows, over and over, so that it does not wait for memory. */
    private static final int CACHED_BATCHES = 4;

    private static final int TURNS = 5;
    private static final long TURN_NANOS = 30_000_000;
    private static final String TABLE = """
            SELECT bigint(rand(1) * 1e9) AS a, bigint(rand(2) * 1e9) AS b, rand(3) * 1000 AS x,
              cast(exp(rand(4) * 10) AS DECIMAL(14, 2)) AS sent, cast(exp(rand(5) * 10) AS DECIMAL(14, 2)) AS received,
              if(rand(6) < 0.1, NULL, cast(rand(7) * 50 AS DECIMAL(14, 2))) AS fee, cast(rand(8) * 2 AS DECIMAL(9, 6)) AS rate,
              timestamp_seconds(1767225600 + int(rand(9) * 3e7)) AS at, cast(at AS TIMESTAMP_NTZ) AS local,
              elt(1 + int(rand(10) * 4), 'settled', 'failed', 'reversed', 'pending') AS status,
              'Wallet-' || bigint(rand(11) * 1e9) AS wallet
            FROM range(%d)
            """.formatted(ROWS);
    private static final String EXPRESSIONS = """
            sent >= 100
            sent >= 100 AND sent < 5000 AND a < b AND status = 'settled'
            a < b OR x > 900
            status NOT IN ('failed', 'reversed')
            a + b
            x * x + 1
            sent + coalesce(fee, 0)
            round(sent * rate, 2)
            abs(sent - received) <= received * 0.11
            sent / received
            rate / sent
            CASE WHEN sent < 10 THEN 0 WHEN sent < 1000 THEN sent ELSE received END
            CASE WHEN a < b THEN 'small' ELSE 'large' END
            least(a, b)
            round(x, 2)
            month(local)
            date_trunc('day', at)
            local + INTERVAL 63 HOUR
            wallet LIKE '%12_4%'
            lower(wallet)
            substring(wallet, 8, 3)
            status || ':' || a
            regexp_replace(status, 'e+', '')
            reverse(wallet)
            """;

    private final InternalRow[] rows;
    private final List<PackedColumn> shard;
    private final int[][] rowNumbers = new int[BATCHES][];
    private final RowBatch[] unpacked = new RowBatch[BATCHES];
    private final int[] passing = new int[RowBatch.MOST_ROWS];
    private long checksum;

    private KernelBenchmark(Dataset<Row> table) {
        rows = table.queryExecution().executedPlan().executeCollect();
        var types =
                Stream.of(table.schema().fields()).map(StructField::dataType).toList();
        var packer = new ColumnPacker(asScala(types).toSeq(), ROWS);
        Stream.of(rows).forEach(packer::add);
        shard = Stream.of(packer.result().columns()).map(PackedColumn::of).toList();
        for (int batch = 0; batch < BATCHES; batch++) {
            rowNumbers[batch] = IntStream.range(batch * RowBatch.MOST_ROWS, (batch + 1) * RowBatch.MOST_ROWS)
                    .toArray();
            var columns = IntStream.range(0, shard.size()).mapToObj(packed(batch)::values);
            unpacked[batch] = RowBatch.of(RowBatch.MOST_ROWS, columns.toArray(WordColumn[]::new));
        }
    }

    /** The first pass is not printed. After it, the JIT compiler has seen every kernel, as in a night. */
    public static void main(String[] arguments) throws IOException {
        try (var spark = LocalSpark.session()) {
            Dataset<Row> table = spark.sql(TABLE);
            var benchmark = new KernelBenchmark(table);
            var planner = new PlannedExpressions(table.schema(), true, "America/New_York");
            EXPRESSIONS.lines().forEach(sql -> benchmark.measure(planner.plan(sql, Map.of())));
            EXPRESSIONS
                    .lines()
                    .forEach(sql -> System.out.println(benchmark.measure(planner.plan(sql, Map.of())) + sql));
            System.out.println("Checksum " + benchmark.checksum);
        }
    }

    private String measure(CompiledExpression expression) {
        var sparks = UnsafeProjection.create(expression.bound());
        VectorExpression kernels = expression.create(0, () -> {});
        ToLongFunction<RowBatch> ours = expression.bound().dataType() == DataTypes.BooleanType
                ? batch -> kernels.select(batch, passing)
                : batch -> kernels.evaluate(batch).words()[0];
        int[] inputs = new ExpressionInputs(expression.bound()).ordinals();
        List<IntToLongFunction> ways = List.of(
                batch -> project(sparks, batch),
                batch -> ours.applyAsLong(unpacked[batch]),
                batch -> ours.applyAsLong(packed(batch)),
                batch -> IntStream.of(inputs)
                        .mapToObj(packed(batch)::values)
                        .toList()
                        .size());
        double[][] nanos = new double[ways.size()][TURNS];
        for (int turn = 0; turn < TURNS * ways.size(); turn++) {
            nanos[turn % ways.size()][turn / ways.size()] = nanosPerRow(ways.get(turn % ways.size()));
        }
        var line = new StringBuilder();
        for (double[] turns : nanos) {
            Arrays.sort(turns);
            line.append("%7.1f ".formatted(turns[TURNS / 2]));
        }
        return line.toString();
    }

    private double nanosPerRow(IntToLongFunction way) {
        var threads = ManagementFactory.getThreadMXBean();
        long start = threads.getCurrentThreadCpuTime();
        long done = 0;
        for (; threads.getCurrentThreadCpuTime() - start < TURN_NANOS; done += ROWS) {
            checksum += IntStream.range(0, BATCHES).mapToLong(way).sum();
        }
        return (double) (threads.getCurrentThreadCpuTime() - start) / done;
    }

    private long project(UnsafeProjection projection, int batch) {
        long sum = 0;
        for (int row : rowNumbers[batch % CACHED_BATCHES]) {
            sum += projection.apply(rows[row]).getLong(0);
        }
        return sum;
    }

    private RowBatch packed(int batch) {
        return new RowBatch(
                RowBatch.MOST_ROWS,
                shard.stream()
                        .map(column -> new BatchColumn(column, rowNumbers[batch]))
                        .toList());
    }
}
