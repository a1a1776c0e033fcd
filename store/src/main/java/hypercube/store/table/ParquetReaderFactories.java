package hypercube.store.table;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.store.disk.UncheckedLocalFileSystem;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetInputFormat;
import org.apache.spark.SparkContext;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.parquet.ParquetOptions;
import org.apache.spark.sql.execution.datasources.parquet.ParquetReadSupport;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Makes Spark's own Parquet readers for the store's files. A session may tune them, but has no say in what a file means.
 *
 * <p>A factory needs a broadcast of a thousand Hadoop settings, which costs the driver milliseconds and every executor
 * a fetch. Those depend only on the columns, so scans that agree on these use one broadcast.
 */
public final class ParquetReaderFactories {
    private static final int MOST_KEPT = 256;
    private static final Map<String, String> FORMAT = Map.of(
            "spark.sql.parquet.binaryAsString", "false",
            "spark.sql.parquet.int96AsTimestamp", "true",
            "spark.sql.parquet.inferTimestampNTZ.enabled", "true",
            "spark.sql.parquet.fieldId.read.enabled", "false",
            "spark.sql.parquet.fieldId.read.ignoreMissing", "true",
            "spark.sql.legacy.parquet.nanosAsLong", "false");

    private record Key(String application, boolean isOnHdfs, StructType stored, StructType read) {}

    private static final Cache<Key, Broadcast<SerializableConfiguration>> BROADCASTS =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    private ParquetReaderFactories() {}

    /**
     * @param isOnHdfs whether the files are known to be there, and so may be read with vectored reads
     * @param constants columns that follow those read, and whose values come with each file
     * @param hints filters by which the reader may skip row groups
     */
    public static PartitionReaderFactory of(
            SparkSession spark,
            boolean isOnHdfs,
            StructType stored,
            StructType read,
            StructType constants,
            Filter[] hints) {
        SQLConf tuning = spark.sessionState().conf();
        var key = new Key(spark.sparkContext().applicationId(), isOnHdfs, stored, read);
        var strict = scala.collection.immutable.Map.from(CollectionConverters.asScala(ReaderSettings.STRICT));
        return new DamageReportingReaders(new BatchSizingReaders(
                tuning,
                BROADCASTS.asMap().computeIfAbsent(key, absent -> broadcast(spark.sparkContext(), key)),
                stored,
                read,
                constants,
                hints,
                new ParquetOptions(strict, tuning)));
    }

    private static Broadcast<SerializableConfiguration> broadcast(SparkContext spark, Key key) {
        var hadoop = new Configuration(spark.hadoopConfiguration());
        FORMAT.forEach(hadoop::set);
        ReaderSettings.STRICT.forEach(hadoop::set);
        // A plain read asks a DataNode for the rest of its block, and drops the connection at the next seek.
        hadoop.setBoolean(ParquetInputFormat.HADOOP_VECTORED_IO_ENABLED, key.isOnHdfs);
        UncheckedLocalFileSystem.addTo(hadoop);
        hadoop.set(ParquetInputFormat.READ_SUPPORT_CLASS, ParquetReadSupport.class.getName());
        hadoop.set(ParquetReadSupport.SPARK_ROW_REQUESTED_SCHEMA(), key.read.json());
        hadoop.setBoolean("spark.sql.caseSensitive", key.stored.existsRecursively(ParquetReaderFactories::needsCase));
        return SerializableConfiguration.broadcast(spark, hadoop);
    }

    /** Whether two fields of a struct differ only in case. */
    private static boolean needsCase(DataType type) {
        return type instanceof StructType struct
                && Arrays.stream(struct.fieldNames())
                                .map(name -> name.toLowerCase(Locale.ROOT))
                                .distinct()
                                .count()
                        < struct.size();
    }
}
