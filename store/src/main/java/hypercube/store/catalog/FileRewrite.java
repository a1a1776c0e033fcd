package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.TableDraft;
import hypercube.store.table.SnapshotContents;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.Batch;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.Scan;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.read.Statistics;
import org.apache.spark.sql.connector.read.SupportsPushDownRequiredColumns;
import org.apache.spark.sql.connector.read.SupportsReportStatistics;
import org.apache.spark.sql.connector.read.SupportsRuntimeFiltering;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperation;
import org.apache.spark.sql.connector.write.Write;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.internal.connector.SupportsPushDownCatalystFilters;
import org.apache.spark.sql.sources.Filter;
import org.apache.spark.sql.sources.In;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.collection.immutable.Seq;

/**
 * A DELETE, UPDATE or MERGE. Spark finds the files that have a matching row, reads those whole, and writes what becomes of
 * their rows. The new files take their place.
 */
final class FileRewrite implements RowLevelOperation {
    /** Spark adds these to the rows, and finds them again by name. */
    private static final Set<String> SPARKS_COLUMNS =
            Set.of("__row_operation", "__row_id", "__row_from_source", "__row_from_target");

    private final TableDraft draft;
    private final SnapshotTable table;
    private final Command command;

    /** All, until a scan rules some out. Spark plans no scan if it can tell that no row is left. */
    private List<SnapshotContents.File> replaced;

    private boolean isNarrowed;

    FileRewrite(TableDraft draft, SnapshotTable table, Command command) {
        for (String column : table.schema().fieldNames()) {
            if (SPARKS_COLUMNS.contains(column.toLowerCase(Locale.ROOT))) {
                throw new CodedException(
                        ErrorCode.BAD_SQL,
                        "%s has a column named %s, which Spark needs for itself in a %s. Rename it with CREATE OR REPLACE TABLE."
                                .formatted(draft.name(), column, command));
            }
        }
        this.draft = draft;
        this.table = table;
        this.command = command;
        this.replaced = table.contents().files().stream()
                .filter(file -> !draft.hasExamined(file))
                .toList();
        if (command == Command.MERGE) {
            draft.markJoin();
        }
    }

    @Override
    public Command command() {
        return command;
    }

    /** The writer takes a row's version from the first. */
    @Override
    public NamedReference[] requiredMetadataAttributes() {
        return new NamedReference[] {Expressions.column(HiddenColumn.VERSION.nameIn(table.schema())), fileColumn()};
    }

    @Override
    public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
        return new WholeFilesBuilder();
    }

    @Override
    public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
        return new WriteBuilder() {
            @Override
            public Write build() {
                Optional<String> groupedBy =
                        Optional.of(HiddenColumn.VERSION.nameIn(table.schema())).filter(any -> draft.joins());
                return new DraftWrite(draft, table.schema(), groupedBy, FileRewrite.this::commit);
            }
        };
    }

    /** Spark computes a correlated subquery once for the rows that an UPDATE changes, and once for the others. */
    private void commit(List<SnapshotContents.File> written) {
        if (command == Command.UPDATE && rowsIn(written) != rowsIn(replaced)) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "The UPDATE's subquery gave different rows each time that it was read, so nothing was changed. Give any LIMIT an order without ties.");
        }
        draft.rewrite(replaced, written);
    }

    private static long rowsIn(List<SnapshotContents.File> files) {
        return files.stream().mapToLong(SnapshotContents.File::rows).sum();
    }

    private NamedReference fileColumn() {
        return Expressions.column(HiddenColumn.FILE.nameIn(table.schema()));
    }

    private final class WholeFilesBuilder implements SupportsPushDownRequiredColumns, SupportsPushDownCatalystFilters {
        private final SnapshotScan.Builder matches = new SnapshotScan.Builder(table, CaseInsensitiveStringMap.empty());

        @Override
        public void pruneColumns(StructType required) {
            matches.pruneColumns(required);
        }

        @Override
        public Seq<Expression> pushFilters(Seq<Expression> conditions) {
            return matches.pushFilters(conditions);
        }

        @Override
        public Predicate[] pushedFilters() {
            return matches.pushedFilters();
        }

        @Override
        public Scan build() {
            SnapshotScan scan = matches.build();
            replaced = scan.files().stream()
                    .filter(file -> !draft.hasExamined(file))
                    .toList();
            return new WholeFilesScan(new SnapshotScan(table, scan.readSchema(), List.of(), false));
        }
    }

    private final class WholeFilesScan implements Batch, SupportsRuntimeFiltering, SupportsReportStatistics {
        private final SnapshotScan unfiltered;

        WholeFilesScan(SnapshotScan unfiltered) {
            this.unfiltered = unfiltered;
        }

        @Override
        public StructType readSchema() {
            return unfiltered.readSchema();
        }

        @Override
        public Statistics estimateStatistics() {
            return unfiltered.estimateStatistics();
        }

        @Override
        public NamedReference[] filterAttributes() {
            return new NamedReference[] {fileColumn()};
        }

        /** A plan may have this scan twice. The first answer holds for both, so that they read the same files. */
        @Override
        public void filter(Filter[] filters) {
            synchronized (FileRewrite.this) {
                if (!isNarrowed && filters.length == 1 && filters[0] instanceof In matching) {
                    List<SnapshotContents.File> all = table.contents().files();
                    Set<String> names = Arrays.stream(matching.values())
                            .map(number -> all.get((Integer) number).name())
                            .collect(Collectors.toSet());
                    replaced = replaced.stream()
                            .filter(file -> names.contains(file.name()))
                            .toList();
                }
                isNarrowed = true;
            }
        }

        @Override
        public Batch toBatch() {
            return this;
        }

        @Override
        public InputPartition[] planInputPartitions() {
            synchronized (FileRewrite.this) {
                return unfiltered.partitionsOf(replaced);
            }
        }

        @Override
        public PartitionReaderFactory createReaderFactory() {
            return unfiltered.createReaderFactory();
        }
    }
}
