package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.MissingBlockProbe;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.fs.ChecksumException;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.metric.CustomTaskMetric;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.execution.datasources.FilePartition;
import org.apache.spark.sql.execution.datasources.v2.parquet.ParquetPartitionReaderFactory;
import org.apache.spark.sql.vectorized.ColumnarBatch;

/** Makes readers that report a file which is lost or fails its checksums as {@code CORRUPT_STORE}. */
record DamageReportingReaders(ParquetPartitionReaderFactory readers) implements PartitionReaderFactory {
    @Override
    public PartitionReader<InternalRow> createReader(InputPartition partition) {
        return new Reader<>(readers.createReader(partition), readers, partition, new AtomicBoolean());
    }

    @Override
    public PartitionReader<ColumnarBatch> createColumnarReader(InputPartition partition) {
        return new Reader<>(readers.createColumnarReader(partition), readers, partition, new AtomicBoolean());
    }

    @Override
    public boolean supportColumnarReads(InputPartition partition) {
        return readers.supportColumnarReads(partition);
    }

    private record Reader<T>(
            PartitionReader<T> rows,
            ParquetPartitionReaderFactory readers,
            InputPartition partition,
            AtomicBoolean isChecked)
            implements PartitionReader<T> {
        @Override
        public boolean next() throws IOException {
            boolean hasMore = advance();
            if (!hasMore) {
                requireNoDamagedReplacement();
            }
            return hasMore;
        }

        private void requireNoDamagedReplacement() throws IOException {
            if (!isChecked.getAndSet(true)) {
                VerifiedFile.requireStillSound(
                        (FilePartition) partition,
                        readers.broadcastedConf().value().value());
            }
        }

        private boolean advance() throws IOException {
            try {
                return rows.next();
            } catch (Exception failure) {
                isChecked.set(true);
                Throwable damage = ExceptionUtils.stream(failure)
                        .filter(Reader::isDamage)
                        .findFirst()
                        .or(() -> damageBehind(failure))
                        .orElse(null);
                if (damage == null) {
                    throw failure;
                }
                throw new CodedException(
                        ErrorCode.CORRUPT_STORE,
                        "A file of the store is damaged or lost. Restore it, or load its table again. "
                                + damage.getMessage(),
                        failure);
            }
        }

        private Optional<Throwable> damageBehind(Exception failure) {
            return Optional.ofNullable(ExceptionUtils.throwableOfType(failure, BlockMissingException.class))
                    .flatMap(missing -> MissingBlockProbe.damageBehind(
                            missing,
                            ((FilePartition) partition).files()[0].toPath(),
                            readers.broadcastedConf().value().value()));
        }

        /** Java also says that a file is not found when it cannot be opened, as for want of descriptors. */
        private static boolean isDamage(Throwable cause) {
            return cause instanceof ChecksumException
                    || cause instanceof FileNotFoundException
                            && String.valueOf(cause.getMessage()).contains("does not exist");
        }

        @Override
        public T get() {
            return rows.get();
        }

        @Override
        public CustomTaskMetric[] currentMetricsValues() {
            return rows.currentMetricsValues();
        }

        /** A task with a limit stops before the end. The rows of one that has been stopped do not count. */
        @Override
        public void close() throws IOException {
            rows.close();
            TaskContext task = TaskContext.get();
            if (task != null && !task.isInterrupted() && !task.isFailed()) {
                requireNoDamagedReplacement();
            }
        }
    }
}
