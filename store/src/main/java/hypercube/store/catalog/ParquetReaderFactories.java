package hypercube.store.catalog;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.store.disk.UncheckedLocalFileSystem;
import hypercube.store.table.ReaderSettings;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.connector.expressions.aggregate.Aggregation;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.VariantExtraction;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetPartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetScan;
import org.apache.spark.sql.internal.SQLConf;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map;

/**
 * Makes Spark's own Parquet readers for scans.
 *
 * <p>Each of Spark's factories broadcasts a thousand Hadoop settings, which costs the driver milliseconds and every executor
 * a fetch. Those depend only on the session's settings and the columns, so scans that agree on these use one broadcast.
 */
final class ParquetReaderFactories {
    private static final int MOST_KEPT = 256;

    private record Key(String application, Map<String, String> settings, StructType stored, StructType read) {}

    private static final Cache<Key, ParquetPartitionReaderFactory> UNFILTERED =
            CacheBuilder.newBuilder().maximumSize(MOST_KEPT).build();

    private ParquetReaderFactories() {}

    /**
     * @param constants columns that follow those read, and whose values come with each file
     * @param hints filters by which the reader may skip row groups
     */
    static PartitionReaderFactory of(
            SparkSession spark, StructType stored, StructType read, StructType constants, Filter[] hints) {
        SQLConf settings = spark.sessionState().conf();
        var key = new Key(spark.sparkContext().applicationId(), settings.getAllConfs(), stored, read);
        var known = UNFILTERED.asMap().computeIfAbsent(key, absent -> unfiltered(spark, stored, read));
        return new ParquetPartitionReaderFactory(
                settings,
                known.broadcastedConf(),
                known.dataSchema(),
                known.readDataSchema(),
                constants,
                hints,
                known.aggregation(),
                known.options());
    }

    private static ParquetPartitionReaderFactory unfiltered(SparkSession spark, StructType stored, StructType read) {
        Configuration hadoop = spark.sessionState().newHadoopConf();
        ReaderSettings.STRICT.forEach(hadoop::set);
        UncheckedLocalFileSystem.addTo(hadoop);
        // Only the reader is borrowed from this scan, so it needs no index of files.
        var scan = new ParquetScan(
                spark,
                hadoop,
                null,
                stored,
                read,
                new StructType(),
                new Filter[0],
                new CaseInsensitiveStringMap(ReaderSettings.STRICT),
                Option.<Aggregation>empty(),
                List$.MODULE$.empty(),
                List$.MODULE$.empty(),
                new VariantExtraction[0]);
        return (ParquetPartitionReaderFactory) scan.createReaderFactory();
    }
}
