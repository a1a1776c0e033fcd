package hypercube.gateway.result;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import com.google.common.collect.AbstractIterator;
import hypercube.store.table.ParquetReaderFactories;
import java.io.Serializable;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.function.Failable;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.mapreduce.Job;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.FileFormat;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.OutputWriterFactory;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetUtils;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.IntegralType;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.TaskCompletionListener;
import scala.Function1;
import scala.Option;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/**
 * Reads a result's files with the readers of the store's tables, so that both give the same rows and errors. It is not one of
 * Spark's Parquet formats, to which the optimiser hands work that it does not hand to a table.
 */
record ResultFileFormat() implements FileFormat, Serializable {
    @Override
    public boolean isSplitable(SparkSession session, Map<String, String> options, Path path) {
        return true;
    }

    @Override
    public boolean supportBatch(SparkSession session, StructType schema) {
        return ParquetUtils.isBatchReadSupportedForSchema(session.sessionState().conf(), schema);
    }

    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReaderWithPartitionValues(
            SparkSession session,
            StructType stored,
            StructType constants,
            StructType read,
            Seq<Filter> filters,
            Map<String, String> options,
            Configuration hadoop) {
        PartitionReaderFactory readers =
                ParquetReaderFactories.of(session, false, stored, read, constants, hintsAmong(filters, stored));
        return new Opener(
                readers, read, options.get(FileFormat.OPTION_RETURNING_BATCH()).contains("true"));
    }

    @Override
    public Option<StructType> inferSchema(SparkSession session, Map<String, String> options, Seq<FileStatus> files) {
        return Option.empty();
    }

    @Override
    public OutputWriterFactory prepareWrite(
            SparkSession session, Job job, Map<String, String> options, StructType schema) {
        throw new UnsupportedOperationException("A published result never changes.");
    }

    @Override
    public String toString() {
        return "result";
    }

    /** Spark has already translated the filters, and may have altered a date, a time, text or a fraction on the way. */
    private static Filter[] hintsAmong(Seq<Filter> filters, StructType stored) {
        Set<String> exact = Stream.of(stored.fields())
                .filter(column -> column.dataType() instanceof IntegralType)
                .map(column -> QuotingUtils.quoteIfNeeded(column.name()))
                .collect(Collectors.toSet());
        return asJava(filters).stream()
                .filter(filter -> Stream.of(filter.references()).allMatch(exact::contains))
                .toArray(Filter[]::new);
    }

    private record Opener(PartitionReaderFactory readers, StructType read, boolean givesBatches)
            implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
        /** Spark's scan takes batches in the guise of rows. */
        @Override
        @SuppressWarnings("unchecked")
        public Iterator<InternalRow> apply(PartitionedFile file) {
            var partition = new FilePartition(0, new PartitionedFile[] {file});
            if (givesBatches) {
                return (Iterator<InternalRow>) (Iterator<?>) iterator(readers.createColumnarReader(partition));
            }
            return iterator(readers.createReader(partition)).map(UnsafeProjection.create(read)::apply);
        }

        private static <T> Iterator<T> iterator(PartitionReader<T> reader) {
            TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> Failable.run(reader::close));
            return asScala(new AbstractIterator<T>() {
                @Override
                protected T computeNext() {
                    return Failable.getAsBoolean(reader::next) ? reader.get() : endOfData();
                }
            });
        }
    }
}
