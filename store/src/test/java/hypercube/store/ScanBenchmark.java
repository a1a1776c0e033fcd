package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Times loads and scans of the transfers as generated, in order of time and in order of key, against plain Parquet and
 * Iceberg's reader: {@code mvn test -pl store -Dtest=ScanBenchmark -Drows=20000000 -Dcores=6}. */
final class ScanBenchmark {
    private static final int ROUNDS = 7;
    private static final List<String> QUERIES = List.of(
            "SELECT bit_xor(src), bit_xor(dst) FROM %s",
            "SELECT bit_xor(src), bit_xor(dst), max(amount), max(ts) FROM %s",
            "SELECT bit_xor(src), bit_xor(dst) FROM %s WHERE ts >= TIMESTAMP_NTZ '2026-12-29'");

    private record Timing(double seconds, double cpuSeconds) {
        static Timing of(Runnable work) {
            var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
            long cpu = system.getProcessCpuTime();
            long start = System.nanoTime();
            work.run();
            return new Timing((System.nanoTime() - start) / 1e9, (system.getProcessCpuTime() - cpu) / 1e9);
        }

        static Timing median(List<Timing> runs) {
            return new Timing(
                    runs.stream().map(Timing::seconds).sorted().toList().get(runs.size() / 2),
                    runs.stream().map(Timing::cpuSeconds).sorted().toList().get(runs.size() / 2));
        }

        @Override
        public String toString() {
            return "%6.2f s (%6.2f cpu)".formatted(seconds, cpuSeconds);
        }
    }

    @Test
    void run(@TempDir Path folder) {
        SparkSession spark = SparkSession.builder()
                .master("local[" + Integer.getInteger("cores", 6) + "]")
                .config("spark.ui.enabled", false)
                .getOrCreate();
        ReferenceDataGenerator.generate(spark, Long.getLong("rows", 20_000_000), 1, folder.toString());
        String plain = folder + "/transfers";
        Fixture it = Fixture.in(folder);
        it.replace("warm_up=" + plain);
        System.out.printf("load%20s%s%n", "", Timing.of(() -> it.replace("stored=" + plain)));
        for (String column : List.of("ts", "src")) {
            String sorted = folder + "/" + column;
            Timing sort = Timing.of(
                    () -> spark.read().parquet(plain).orderBy(column).write().parquet(sorted));
            System.out.printf("sort by %-16s%s%n", column, sort);
            it.replace("by_" + column + "=" + sorted);
        }
        it.spark().read().parquet(plain).createOrReplaceTempView("plain_parquet");
        it.throughIceberg("stored").createOrReplaceTempView("iceberg_reader");
        QUERIES.forEach(query -> compare(it, query));
    }

    private static void compare(Fixture it, String query) {
        List<String> expected = it.rows(query.formatted("plain_parquet"));
        Map<String, List<Timing>> timings = new LinkedHashMap<>();
        for (int round = 0; round < ROUNDS; round++) {
            for (String table : List.of("plain_parquet", "iceberg_reader", "stored", "by_ts", "by_src")) {
                timings.computeIfAbsent(table, first -> new ArrayList<>())
                        .add(Timing.of(() -> assertEquals(expected, it.rows(query.formatted(table)))));
            }
        }
        System.out.println(query.formatted("..."));
        timings.forEach((table, runs) -> System.out.printf("  %-22s%s%n", table, Timing.median(runs)));
    }
}
