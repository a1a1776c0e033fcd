package hypercube.gateway.sql;

import hypercube.gateway.GatewaySetting;
import hypercube.spark.HypercubeExtension;
import hypercube.spark.fixes.SafeSettings;
import hypercube.spark.fixes.SparkFixesExtension;
import hypercube.spark.fixes.StagedWrites;
import hypercube.spark.foreign.ForeignTablesExtension;
import hypercube.spark.limits.GreedyTaskPlugin;
import hypercube.spark.limits.GroupLimitsExtension;
import hypercube.spark.limits.ValueLimitsExtension;
import hypercube.store.catalog.OneVersionExtension;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.disk.VerifiedHdfs;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.serializer.JavaSerializer;
import org.apache.spark.sql.hypercube.AbandonedSpillsPlugin;
import org.apache.spark.sql.hypercube.CheckedLz4Codec;
import org.apache.spark.sql.hypercube.CheckedShuffles;
import org.apache.spark.sql.hypercube.DamagedBlocksPlugin;
import org.apache.spark.sql.hypercube.UnreachableStorePlugin;
import org.apache.spark.unsafe.Platform;

/** Makes a Spark driver ours, in the embedded mode and in a gateway alike. What is already set stays, but for the serializer. */
public final class DriverSettings {
    private static final Map<String, String> DEFAULTS = Map.ofEntries(
            Map.entry("spark.scheduler.mode", "FAIR"),
            Map.entry("spark.sql.session.timeZone", "UTC"),
            // The GreedyTaskPlugin decides which errors an executor survives.
            Map.entry("spark.executor.killOnFatalError.depth", "0"),
            // Whatever Spark keeps in scratch files has checksums and an end mark, so that damage reaches no answer.
            Map.entry("spark.io.compression.codec", CheckedLz4Codec.class.getName()),
            Map.entry("spark.rdd.compress", "true"),
            Map.entry("spark.shuffle.manager", CheckedShuffles.class.getName()),
            // Spark's other writer takes a lost file for an empty partition. It would save sorting by partition,
            // so raise this only when Spark checks those files. See journal/bugs/damaged-scratch-files.md.
            Map.entry("spark.shuffle.sort.bypassMergeThreshold", "0"),
            // On, it saves compressing a writer's spills again, but copies one that is cut short without end. Turn
            // it on only when Spark checks their lengths. See journal/bugs/damaged-shuffle-index.md.
            Map.entry("spark.shuffle.unsafe.fastMergeEnabled", "false"),
            // On, it saves fetches between two executors of one machine, which our clusters do not have. Keep it
            // off while only a shuffle's writer can check its index, as the same entry tells.
            Map.entry("spark.shuffle.readHostLocalDisk", "false"),
            Map.entry("spark.sql.sources.commitProtocolClass", StagedWrites.class.getName()),
            Map.entry("spark.hadoop.fs.hdfs.impl", VerifiedHdfs.class.getName()),
            // On, it saves some fetches over the network, a gain that we have not measured and that has no journal
            // entry. A final aggregate is small, and must not wait for a slot on a machine that is joining another
            // cell. Turn it on only where Spark's own large shuffles are most of the work.
            Map.entry("spark.shuffle.reduceLocality.enabled", "false"),
            // A scan prefers a machine that has its file, and does not wait for one.
            Map.entry("spark.locality.wait.node", "0"),
            Map.entry("spark.locality.wait.rack", "0"),
            // One task may run dozens of hash joins over a few survivors, and each takes a whole page. A page is an
            // array, and must fit in 4 MiB with its header, or the collector gives it up to twice what Spark counts.
            Map.entry("spark.buffer.pageSize", String.valueOf((4 << 20) - Platform.LONG_ARRAY_OFFSET)),
            // On, it keeps one session's jars from another's. Off, sessions share a class loader, and so the code
            // that Spark has generated, whose compiling was 5% of the time in journal/measurements/cost-of-a-query.md;
            // this switch
            // alone was not measured. A session that adds an artifact is isolated all the same.
            Map.entry("spark.sql.artifact.isolation.enabled", "false"),
            // A night's queries have much of that code in common, and Spark's cache of 100 classes would forget it at
            // once.
            Map.entry("spark.sql.codegen.cache.maxEntries", "2000"),
            // Thousands of small queries: describe each briefly, remember few, and free their broadcasts soon.
            Map.entry("spark.sql.ui.explainMode", "simple"),
            Map.entry("spark.sql.ui.retainedExecutions", "200"),
            Map.entry("spark.ui.retainedJobs", "200"),
            Map.entry("spark.ui.retainedStages", "200"),
            Map.entry("spark.ui.retainedTasks", "2000"),
            Map.entry("spark.cleaner.periodicGC.interval", "2min"),
            Map.entry(
                    "spark.sql.warehouse.dir",
                    Path.of(System.getProperty("java.io.tmpdir"), "hypercube-warehouse")
                            .toUri()
                            .toString()));

    private DriverSettings() {}

    public static SparkConf addTo(SparkConf conf) {
        DEFAULTS.forEach(conf::setIfMissing);
        SafeSettings.addTo(conf);
        // Kryo cannot write the records that loads and results are described by. Rows never pass through either.
        conf.set("spark.serializer", JavaSerializer.class.getName());
        conf.set(
                "spark.plugins",
                String.join(
                        ",",
                        GreedyTaskPlugin.class.getName(),
                        DamagedBlocksPlugin.class.getName(),
                        UnreachableStorePlugin.class.getName(),
                        AbandonedSpillsPlugin.class.getName(),
                        conf.get("spark.plugins", "")));
        VersionCatalog.settings(GatewaySetting.STORE.text(conf), GatewayCatalog.class)
                .forEach(conf::set);
        String ours = Stream.of(
                        OneVersionExtension.class,
                        StoredFunctionsExtension.class,
                        ForeignTablesExtension.class,
                        GroupLimitsExtension.class,
                        HypercubeExtension.class,
                        SparkFixesExtension.class,
                        ValueLimitsExtension.class,
                        GatewayExtension.class)
                .map(Class::getName)
                .collect(Collectors.joining(","));
        return conf.set("spark.sql.extensions", ours + "," + conf.get("spark.sql.extensions", ""));
    }
}
