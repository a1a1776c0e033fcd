package hypercube.store;

import com.sun.management.OperatingSystemMXBean;
import hypercube.store.catalog.VersionCatalog;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.commons.io.FileUtils;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.hadoop.HadoopFileIO;
import org.apache.iceberg.spark.source.SparkTable;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;

/** Times loads and scans of the transfers in several formats and layouts: {@code ScanBenchmark ROWS CORES FOLDER}. */
final class ScanBenchmark {
    private static final int ROUNDS = 7;
    private static final List<String> QUERIES = List.of(
            "SELECT bit_xor(src), bit_xor(dst) FROM t",
            "SELECT bit_xor(src), bit_xor(dst), max(amount), max(ts) FROM t",
            "SELECT bit_xor(src), bit_xor(dst) FROM t WHERE ts >= TIMESTAMP_NTZ '2026-12-29'");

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

    public static void main(String[] arguments) {
        Path folder = Path.of(arguments[2]);
        SparkSession spark = SparkSession.builder()
                .master("local[" + arguments[1] + "]")
                .config("spark.ui.enabled", false)
                .config("spark.sql.shuffle.partitions", 4 * Integer.parseInt(arguments[1]))
                .getOrCreate();
        Generator.generate(spark, Long.parseLong(arguments[0]), 1, folder.toString());
        String plain = folder + "/transfers";
        Map<String, Supplier<Dataset<Row>>> tables = new LinkedHashMap<>();
        tables.put("generated files", () -> spark.read().parquet(plain));
        load(spark, folder, "warm-up", plain, new LinkedHashMap<>());
        for (String variant : List.of(arguments).subList(3, arguments.length)) {
            String input = plain;
            if (variant.startsWith("by-")) {
                String sorted = input = folder + "/sorted-" + variant;
                Timing sort = Timing.of(() -> spark.read()
                        .parquet(plain)
                        .orderBy(variant.substring(3))
                        .write()
                        .parquet(sorted));
                System.out.printf("sort and write %s %s%n", variant, sort);
            }
            load(spark, folder, variant, input, tables);
        }
        for (String query : QUERIES) {
            System.out.println(query);
            Map<String, List<Timing>> timings = new LinkedHashMap<>();
            tables.get("generated files").get().createOrReplaceTempView("t");
            Row expected = spark.sql(query).head();
            for (int round = 0; round < ROUNDS; round++) {
                tables.forEach((name, table) -> {
                    Dataset<Row> rows = table.get();
                    rows.createOrReplaceTempView("t");
                    timings.computeIfAbsent(name, key -> new ArrayList<>()).add(Timing.of(() -> {
                        if (!rows.sparkSession()
                                .sql(query)
                                .collectAsList()
                                .get(0)
                                .equals(expected)) {
                            throw new AssertionError(name + " gives a wrong answer");
                        }
                    }));
                });
            }
            timings.forEach((name, runs) -> System.out.printf("  %-50s %s%n", name, Timing.median(runs)));
        }
        FileUtils.deleteQuietly(folder.toFile());
    }

    private static void load(
            SparkSession spark, Path folder, String variant, String input, Map<String, Supplier<Dataset<Row>>> tables) {
        var hadoop = spark.sparkContext().hadoopConfiguration();
        List<String[]> settings = List.of(variant.split(",")).stream()
                .filter(setting -> setting.contains("="))
                .map(setting -> setting.split("="))
                .toList();
        settings.forEach(setting -> hadoop.set("hypercube." + setting[0], setting[1]));
        Path root = folder.resolve("store-" + variant.replaceAll("\\W", "-"));
        SparkSession session = spark.newSession();
        VersionCatalog.settings(root.toString(), VersionCatalog.class).forEach(session.conf()::set);
        Store store = VersionCatalog.of(session).store();
        Load load = new Load(Load.Mode.REPLACE, Optional.empty(), List.of(new Load.Source("transfers", input)));
        Timing timing = Timing.of(() -> store.load(session, load));
        settings.forEach(setting -> hadoop.unset("hypercube." + setting[0]));
        System.out.printf(
                "load %-47s %s %6d MB%n", variant, timing, FileUtils.sizeOfDirectory(root.toFile()) / 1_000_000);
        tables.put(variant, () -> session.table("transfers"));
        if (variant.endsWith("iceberg")) {
            String metadata = root + "/"
                    + store.latest().orElseThrow().tables().get("transfers").metadata();
            var table =
                    new SparkTable(new BaseTable(new StaticTableOperations(metadata, new HadoopFileIO(hadoop)), "t"));
            tables.put(variant.replace("iceberg", "spark"), tables.get(variant));
            tables.put(
                    variant,
                    () -> org.apache.spark.sql.classic.Dataset.ofRows(
                            (org.apache.spark.sql.classic.SparkSession) session,
                            DataSourceV2Relation.create(table, Option.empty(), Option.empty())));
        }
    }
}
