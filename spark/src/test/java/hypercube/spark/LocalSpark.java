package hypercube.spark;

import static java.util.stream.Collectors.joining;

import hypercube.spark.fixes.SparkFixesExtension;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import scala.Option;
import scala.collection.immutable.Map$;

/** The Spark that the tests of a JVM share, with both extensions installed, as on a gateway. */
public final class LocalSpark {
    public static final int CORES = Integer.getInteger(
            "cores", Math.max(2, Math.min(8, Runtime.getRuntime().availableProcessors())));

    private static SparkSession shared;

    private LocalSpark() {}

    /** A session with its own views and settings. */
    public static synchronized SparkSession session() {
        if (shared == null) shared = start("local[" + CORES + "]", Map.of());
        return shared.newSession();
    }

    public static SparkSession session(Map<String, ?> settings) {
        var session = session();
        settings.forEach((name, value) -> session.conf().set(name, value.toString()));
        return session;
    }

    /** A session of the same Spark that has no extension at all, and so none of our rules. */
    public static SparkSession stockSession(SparkSession beside) {
        return sessionWith(new SparkSessionExtensions(), beside);
    }

    /** The same with the mends for Spark's own bugs, and still without the join. */
    public static SparkSession mendedSession(SparkSession beside) {
        var extensions = new SparkSessionExtensions();
        new SparkFixesExtension().apply(extensions);
        return sessionWith(extensions, beside);
    }

    /** The same with the join, and without those mends. */
    public static SparkSession sessionWithoutFixes(SparkSession beside) {
        var extensions = new SparkSessionExtensions();
        new HypercubeExtension().apply(extensions);
        return sessionWith(extensions, beside);
    }

    static SparkSession sessionWith(SparkSessionExtensions extensions, SparkSession beside) {
        return new org.apache.spark.sql.classic.SparkSession(
                beside.sparkContext(),
                Option.apply(beside.sharedState()),
                Option.empty(),
                extensions,
                Map$.MODULE$.empty(),
                Map$.MODULE$.empty());
    }

    /** A Spark of the caller's own whose executors are processes. SPARK_HOME must name a folder that it may write to. */
    public static SparkSession cluster(int executors, int cores, int heapMib, Map<String, Object> settings)
            throws IOException {
        Files.createDirectories(Path.of(System.getenv("SPARK_HOME"), "jars"));
        var classPath = Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString());
        var all = new HashMap<>(settings);
        all.put("spark.executor.memory", heapMib + "m");
        all.put("spark.executor.extraClassPath", classPath.collect(joining(File.pathSeparator)));
        all.put("spark.scheduler.minRegisteredResourcesRatio", 1);
        all.put("spark.scheduler.maxRegisteredResourcesWaitingTime", "4m");
        all.put("spark.cores.max", executors * cores);
        return start("local-cluster[%d,%d,%d]".formatted(executors, cores, heapMib), all);
    }

    /** A Spark of the caller's own, to be closed after use. The shared one stops, since a JVM has room for only one. */
    static synchronized SparkSession start(String master, Map<String, Object> settings) {
        if (shared != null) shared.stop();
        shared = null;
        return SparkSession.builder()
                .master(master)
                .config(
                        "spark.sql.extensions",
                        HypercubeExtension.class.getName() + "," + SparkFixesExtension.class.getName())
                .config("spark.driver.host", "127.0.0.1")
                .config("spark.ui.enabled", false)
                .config("spark.ui.retainedJobs", 50)
                .config("spark.ui.retainedStages", 50)
                .config("spark.sql.ui.retainedExecutions", 50)
                .config("spark.sql.ui.explainMode", "simple")
                .config("spark.sql.artifact.isolation.enabled", false)
                .config("spark.sql.shuffleExchange.maxThreadThreshold", 4 * CORES)
                .config("spark.sql.resultQueryStage.maxThreadThreshold", 4 * CORES)
                .config("spark.sql.session.timeZone", "UTC")
                .config("spark.sql.datetime.java8API.enabled", true)
                .config("spark.sql.shuffle.partitions", CORES)
                .config(
                        "spark.sql.warehouse.dir",
                        Path.of("target/warehouse").toAbsolutePath().toString())
                .config(settings)
                .create();
    }
}
