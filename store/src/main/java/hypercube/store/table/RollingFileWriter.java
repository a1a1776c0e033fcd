package hypercube.store.table;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.DiskChecksums;
import hypercube.store.disk.FileChecksum;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.output.TeeOutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.parquet.column.ParquetProperties.WriterVersion;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;

/**
 * One task's files. It begins another row group when a row comes from another version than the last, and another file when
 * one is full. New rows share no file with older ones, since their version is not known before it is published.
 */
final class RollingFileWriter implements DataWriter<InternalRow> {
    /** Within one of HDFS's usual blocks, though a cluster of our own has smaller ones. */
    private static final long FILE_BYTES = 120 << 20;

    /** A scan that reads versions parses the file's footer once for each of its parts. */
    static final int MOST_PARTS = 128;

    private static final long ROW_GROUP_BYTES = 32 << 20;
    private static final int ROWS_BETWEEN_CHECKS = 1024;

    record Written(List<SnapshotContents.File> files) implements WriterCommitMessage {}

    /** The rows of one version, up to this many in the file. */
    private record Run(long version, long endRow) {}

    private final DataFileWriter job;
    private final Configuration configuration;
    private final StoreDisk disk;
    private final Predicate<InternalRow> hasSoundVariants;
    private final List<SnapshotContents.File> files = new ArrayList<>();
    private long finishedBytes;

    // The file that is open, unless `out` is null.
    private FSDataOutputStream out;
    private ParquetWriter<InternalRow> writer;
    private FileChecksum.Sink whole;
    private String name;
    private long version;
    private long rows;
    private final List<Run> endedRuns = new ArrayList<>();

    RollingFileWriter(DataFileWriter job) {
        this.job = job;
        this.configuration = new Configuration(job.hadoop().value().value());
        this.disk = StoreDisk.at(job.root(), configuration);
        this.hasSoundVariants = VariantCheck.ofRows(job.schema());
    }

    @Override
    public void write(InternalRow row) {
        add(row, SnapshotContents.File.OF_ITS_LOAD);
    }

    /** @param metadata begins with the version that added the row, which is NULL for a new one */
    @Override
    public void write(InternalRow metadata, InternalRow row) {
        add(row, metadata.isNullAt(0) ? SnapshotContents.File.OF_ITS_LOAD : metadata.getLong(0));
    }

    @Override
    public Written commit() {
        try {
            finishFile();
        } catch (IOException failure) {
            throw disk.unavailable(failure);
        }
        return new Written(files);
    }

    /** The files are left to their transaction, or to the collector. */
    @Override
    public void abort() {}

    /** Only a task that has failed still has a file open. */
    @Override
    public void close() {
        IOUtils.closeQuietly(writer, out);
    }

    void add(InternalRow row, long addedIn) {
        if (!hasSoundVariants.test(row)) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "A table cannot hold a malformed VARIANT, or one that is nested too deeply to be read. Leave out its row.");
        }
        try {
            if (out == null || addedIn != version && !takesPart(addedIn)) {
                finishFile();
                beginFile(addedIn);
            } else if (addedIn != version) {
                RowWriterBuilder.endRowGroup(writer);
                endedRuns.add(new Run(version, rows));
                version = addedIn;
            }
            writer.write(row);
            if (++rows % ROWS_BETWEEN_CHECKS == 0) {
                long bytes = writer.getDataSize();
                if (finishedBytes + bytes > job.mostBytes()) {
                    throw new CodedException(
                            ErrorCode.FORBIDDEN,
                            "An analyst's tables may take %,d MB in all. Publish a larger result with --out."
                                    .formatted(job.mostBytes() >> 20));
                } else if (bytes >= FILE_BYTES) {
                    finishFile();
                }
            }
        } catch (IOException failure) {
            throw disk.unavailable(failure);
        }
    }

    private boolean takesPart(long addedIn) {
        return version != SnapshotContents.File.OF_ITS_LOAD
                && addedIn != SnapshotContents.File.OF_ITS_LOAD
                && endedRuns.size() + 1 < MOST_PARTS;
    }

    private void beginFile(long addedIn) throws IOException {
        name = job.folder() + "/" + UUID.randomUUID() + ".parquet";
        version = addedIn;
        rows = 0;
        endedRuns.clear();
        whole = new FileChecksum.Sink();
        out = new FSDataOutputStream(new TeeOutputStream(disk.create(name), whole), null);
        var builder = new RowWriterBuilder(out)
                .withoutDictionariesForLongs(job.schema())
                .withConf(configuration)
                .withCompressionCodec(CompressionCodecName.SNAPPY)
                .withWriterVersion(WriterVersion.PARQUET_2_0)
                .withRowGroupSize(ROW_GROUP_BYTES)
                .withRowGroupRowCountLimit(job.rowGroupRows());
        // Spark's writer takes its calendar from the running task's session, and not from the configuration.
        writer = builder.withSqlSettings(DataFileWriter.formatSettings()).build();
    }

    private void finishFile() throws IOException {
        if (out == null) {
            return;
        }
        ParquetWriter<InternalRow> finished = writer;
        long bytes;
        try (FSDataOutputStream stream = out) {
            out = null;
            writer = null;
            finished.close();
            bytes = stream.getPos();
        }
        List<BlockMetaData> rowGroups = finished.getFooter().getBlocks();
        List<Long> starts =
                rowGroups.stream().map(BlockMetaData::getStartingPos).toList();
        FileChecksum checksum =
                whole.checksum().takenFrom(DiskChecksums.of(disk).identity(name));
        endedRuns.add(new Run(version, rows));
        long newest = endedRuns.stream().mapToLong(Run::version).max().orElseThrow();
        files.add(new SnapshotContents.File(
                name,
                rows,
                bytes,
                starts,
                ColumnBounds.of(rowGroups, job.schema()),
                checksum,
                newest,
                endedRuns.size() == 1 ? List.of() : partsOf(rowGroups)));
        finishedBytes += bytes;
    }

    private List<SnapshotContents.Part> partsOf(List<BlockMetaData> rowGroups) {
        List<SnapshotContents.Part> parts = new ArrayList<>();
        int group = 0;
        long row = 0;
        for (Run run : endedRuns) {
            int firstGroup = group;
            long firstRow = row;
            while (row < run.endRow()) {
                row += rowGroups.get(group++).getRowCount();
            }
            if (row != run.endRow()) {
                throw new IllegalStateException("A row group of %s has the rows of two versions".formatted(name));
            }
            parts.add(new SnapshotContents.Part(
                    run.version(),
                    row - firstRow,
                    group - firstGroup,
                    ColumnBounds.of(rowGroups.subList(firstGroup, group), job.schema())));
        }
        return parts;
    }
}
