package hypercube.store.input;

import hypercube.store.table.BatchSizingReaders;
import hypercube.store.table.VariantCheck;
import java.io.Closeable;
import java.io.IOException;
import java.io.Serializable;
import java.util.function.Predicate;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.broadcast.Broadcast;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.execution.datasources.PartitionedFile;
import org.apache.spark.sql.execution.datasources.parquet.ParquetFileFormat;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.util.SerializableConfiguration;
import scala.Function1;
import scala.collection.AbstractIterator;
import scala.collection.Iterator;
import scala.collection.immutable.Map;
import scala.collection.immutable.Seq;

/** Spark's Parquet reader, for files from outside the store. It checks their pages and variants, and names a bad file. */
public final class CheckedParquetFormat extends ParquetFileFormat {
    private static final long serialVersionUID = 1;

    /** A batch looks its values up in their dictionary only when they are used, where no error would name the file. */
    @Override
    public boolean supportBatch(SparkSession session, StructType schema) {
        return false;
    }

    @Override
    public Function1<PartitionedFile, Iterator<InternalRow>> buildReaderWithPartitionValues(
            SparkSession session,
            StructType data,
            StructType partition,
            StructType required,
            Seq<Filter> filters,
            Map<String, String> options,
            Configuration hadoop) {
        return new Reader(
                super.buildReaderWithPartitionValues(session, data, partition, required, filters, options, hadoop),
                new StructType(ArrayUtils.addAll(required.fields(), partition.fields())),
                SerializableConfiguration.broadcast(session.sparkContext(), hadoop));
    }

    private record Reader(
            Function1<PartitionedFile, Iterator<InternalRow>> unchecked,
            StructType schema,
            Broadcast<SerializableConfiguration> hadoop)
            implements Function1<PartitionedFile, Iterator<InternalRow>>, Serializable {
        @Override
        public Iterator<InternalRow> apply(PartitionedFile file) {
            return new Rows(this, file);
        }
    }

    /** All the work is done in {@link #hasNext}, to whose failures Spark adds the file's name. */
    private static final class Rows extends AbstractIterator<InternalRow> implements Closeable {
        private final Reader reader;
        private final PartitionedFile file;
        private final UnsafeProjection decode;
        private final Predicate<InternalRow> hasSoundVariants;
        private Iterator<InternalRow> unchecked;
        private InternalRow ahead;

        Rows(Reader reader, PartitionedFile file) {
            this.reader = reader;
            this.file = file;
            this.decode = UnsafeProjection.create(reader.schema());
            this.hasSoundVariants = VariantCheck.ofRows(reader.schema());
        }

        @Override
        public boolean hasNext() {
            try {
                if (unchecked == null) {
                    ParquetPageCheck.run(file, reader.hadoop().value().value());
                    checkShreddedVariants();
                    unchecked = reader.unchecked().apply(file);
                    BatchSizingReaders.fitBatches(unchecked);
                }
                if (ahead == null && unchecked.hasNext()) {
                    ahead = checked(decode.apply(unchecked.next()));
                }
                return ahead != null;
            } catch (OutOfMemoryError full) {
                throw ReadErrorClassifier.tooLarge(file.toPath());
            }
        }

        @Override
        public InternalRow next() {
            InternalRow row = hasNext() ? ahead : unchecked.next();
            ahead = null;
            return row;
        }

        @Override
        public void close() throws IOException {
            if (unchecked instanceof Closeable open) {
                open.close();
            }
        }

        private void checkShreddedVariants() {
            if (VariantCheck.isNeededFor(reader.schema())) {
                try (var parts =
                        ParquetPageCheck.open(file, reader.hadoop().value().value())) {
                    require(ShreddedVariantCheck.passes(parts));
                } catch (IOException failure) {
                    throw ReadErrorClassifier.file(file.toPath(), failure);
                }
            }
        }

        private InternalRow checked(InternalRow row) {
            require(hasSoundVariants.test(row));
            return row;
        }

        private void require(boolean hasOnlySoundVariants) {
            if (!hasOnlySoundVariants) {
                throw VariantCheck.malformedIn(file.toPath());
            }
        }
    }
}
