package hypercube.store.catalog;

import hypercube.store.TableDraft;
import hypercube.store.table.DataFileWriter;
import hypercube.store.table.SnapshotContents;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.SortDirection;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.types.StructType;

/**
 * Writes a statement's rows. A failure needs no tidying here, since the draft's transaction owns the files.
 *
 * @param groupedBy a column whose values must come one after another, since each has row groups of its own
 * @param committed gets the files once all are written
 */
record DraftWrite(
        TableDraft draft,
        StructType schema,
        Optional<String> groupedBy,
        Consumer<List<SnapshotContents.File>> committed)
        implements RequiresDistributionAndOrdering, BatchWrite {
    /** Shuffled rows take several times what they do in a file. */
    private static final long TASK_BYTES = 256 << 20;

    @Override
    public Distribution requiredDistribution() {
        return groupedBy
                .<Distribution>map(column -> Distributions.clustered(new NamedReference[] {Expressions.column(column)}))
                .orElse(Distributions.unspecified());
    }

    @Override
    public boolean distributionStrictlyRequired() {
        return false;
    }

    @Override
    public long advisoryPartitionSizeInBytes() {
        return groupedBy.isPresent() ? TASK_BYTES : 0;
    }

    @Override
    public SortOrder[] requiredOrdering() {
        return groupedBy.stream()
                .map(column -> Expressions.sort(Expressions.column(column), SortDirection.ASCENDING))
                .toArray(SortOrder[]::new);
    }

    @Override
    public String description() {
        return draft.name().toString();
    }

    @Override
    public BatchWrite toBatch() {
        return this;
    }

    @Override
    public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo info) {
        return draft.writer(SparkSession.active(), schema);
    }

    /** Attempts never share a file. */
    @Override
    public boolean useCommitCoordinator() {
        return false;
    }

    @Override
    public void commit(WriterCommitMessage[] messages) {
        committed.accept(DataFileWriter.filesIn(messages));
    }

    @Override
    public void abort(WriterCommitMessage[] messages) {}
}
