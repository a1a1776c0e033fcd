package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.table.Compaction;
import hypercube.store.table.DataFileWriter;
import hypercube.store.table.FileCopier;
import hypercube.store.table.SnapshotContents;
import hypercube.store.table.TableTraits;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.Snapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.StructType;

/**
 * What one statement does to one table, from the version that it read until it is published. The table must then be as
 * the statement found it, but for three cases. Inserted rows go on top of any others. A {@link Compaction} applies to the
 * files that are left. And a statement whose outcome for a row depends on that row
 * alone keeps its work when rows have been appended meanwhile, and is run again over just those.
 */
public final class TableDraft {
    /** What one analyst may keep. */
    private static final long MOST_OWN_BYTES = 256 << 20;

    private static final int MOST_OWN_NAMES = 200;

    private enum Effect {
        NONE,
        INSERT,
        REWRITE,
        REPLACE
    }

    private final VersionPublisher publisher;
    private final LoadTransaction transaction;
    private final TableName name;
    private final Set<String> examined = new HashSet<>();
    private final Set<String> removed = new HashSet<>();
    private final List<SnapshotContents.File> added = new ArrayList<>();
    private final Set<String> tablesRead = new HashSet<>();
    private final Set<String> assigned = new HashSet<>();
    private Optional<Snapshot> base = Optional.empty();
    private Optional<SnapshotContents> found = Optional.empty();
    private Optional<SnapshotContents> replacement = Optional.empty();
    private Optional<Compaction> compaction = Optional.empty();
    private Effect effect = Effect.NONE;
    private boolean joins;
    private boolean mayDifferInAnotherRun;
    private Optional<TableChangeSummary> summary = Optional.empty();

    TableDraft(VersionPublisher publisher, LoadTransaction transaction, TableName name) {
        this.publisher = publisher;
        this.transaction = transaction;
        this.name = name;
    }

    public TableName name() {
        return name;
    }

    /** The table as the statement finds it. Empty if there is none. It fails if the table {@link #isUnreadable}. */
    public Optional<SnapshotContents> found() {
        try {
            return isUnreadable() ? Optional.of(publisher.snapshots().read(base.get())) : found;
        } catch (IOException failure) {
            throw publisher.disk().unavailable(failure);
        }
    }

    public boolean exists() {
        return base.isPresent();
    }

    /** Whether the statement finds any rows. The manifest says so, even if the table {@link #isUnreadable}. */
    public boolean hasRows() {
        return base.filter(snapshot -> snapshot.rows() > 0).isPresent();
    }

    /** Whether the table's snapshot is damaged. It can then only be dropped or replaced, whatever its kind was. */
    public boolean isUnreadable() {
        return exists() && found.isEmpty();
    }

    /** Whether an earlier run of the statement has dealt with this file. */
    public boolean hasExamined(SnapshotContents.File file) {
        return examined.contains(file.name());
    }

    /** Notes a table that the statement reads, other than to rewrite it. */
    public void reads(String table) {
        tablesRead.add(table);
    }

    /** Notes a column to which the statement assigns in rows that were there before. */
    public void assigns(String column) {
        assigned.add(column);
    }

    /** Notes that the statement has a join or a subquery, which may mix the rows of its files. */
    public void markJoin() {
        joins = true;
    }

    /** Notes that another run of the statement might treat the same row differently, as one that reads the clock does. */
    public void markUnrepeatable() {
        mayDifferInAnotherRun = true;
    }

    public boolean joins() {
        return joins;
    }

    public DataFileWriter writer(SparkSession spark, StructType schema) {
        try {
            long bytes = found.map(SnapshotContents::bytes).orElse(0L);
            DataFileWriter writer = DataFileWriter.of(spark, schema, bytes, publisher.disk(), transaction.folder());
            return name.owner().isPresent() ? writer.limitedTo(MOST_OWN_BYTES) : writer;
        } catch (IOException failure) {
            throw publisher.disk().unavailable(failure);
        }
    }

    /** Makes the table, view or function anew. It stays shared if it was. */
    public void create(StructType schema, TableTraits traits) {
        boolean shared = base.map(Snapshot::sharedWithAll).orElse(false);
        replace(Optional.of(new SnapshotContents(schema, List.of(), traits.sharing(shared))));
    }

    public void drop() {
        replace(Optional.empty());
    }

    public void truncate() {
        create(replacement.or(this::found).orElseThrow().schema(), TableTraits.NONE);
    }

    public void share(boolean shared) {
        replace(found().map(table -> table.with(table.traits().sharing(shared))));
    }

    public void insert(List<SnapshotContents.File> files) {
        added.addAll(files);
        effect = effect == Effect.REPLACE ? effect : Effect.INSERT;
    }

    /** Replaces some files, and leaves the table's others as they are. */
    public void rewrite(List<SnapshotContents.File> old, List<SnapshotContents.File> files) {
        old.forEach(file -> removed.add(file.name()));
        found.orElseThrow().files().forEach(file -> examined.add(file.name()));
        added.addAll(files);
        effect = Effect.REWRITE;
    }

    /** Merges the table's small files. Its rows and their versions stay as they are. */
    public void compact(SparkSession spark) {
        SnapshotContents table = found.orElseThrow();
        try {
            var copier = new FileCopier(spark, publisher.snapshots());
            compaction = Optional.of(Compaction.of(table, copier, writer(spark, table.schema())));
        } catch (IOException failure) {
            throw publisher.disk().unavailable(failure);
        }
    }

    /** Begins a run of the statement over a version's tables. */
    void startAt(Map<String, Snapshot> tables) throws IOException {
        Optional<SnapshotContents> now = contentsIn(tables);
        if (!(effect == Effect.REWRITE && !joins && !mayDifferInAnotherRun && hasOnlyGrown(now))) {
            examined.clear();
            removed.clear();
            added.clear();
            assigned.clear();
            replacement = Optional.empty();
            effect = Effect.NONE;
        }
        compaction = Optional.empty();
        tablesRead.clear();
        base = snapshotIn(tables);
        found = now;
        for (Snapshot own : ownersIn(tables)) {
            publisher.snapshots().sizeOf(own); // Now, so that no other writer waits while they are read.
        }
    }

    /** False if the table has changed in a way that the statement must be run again for. */
    boolean applyTo(Map<String, Snapshot> tables, long number) throws IOException {
        Optional<SnapshotContents> before = contentsIn(tables);
        if (before.isEmpty() && snapshotIn(tables).isPresent() && effect != Effect.REPLACE) {
            // Only a replacement needs nothing of a damaged table. This reports the damage.
            before = Optional.of(publisher.snapshots().read(snapshotIn(tables).get()));
        }
        boolean isBlindInsert = effect == Effect.INSERT && !tablesRead.contains(name.toString());
        if (!snapshotIn(tables).equals(base)
                && !((isBlindInsert || compaction.isPresent()) && hasSameColumns(before))) {
            return false;
        }
        Optional<SnapshotContents> after = (effect == Effect.REPLACE ? replacement : before)
                .map(table -> table.without(removed).followedBy(added))
                .map(table -> table.with(recorded(table.traits(), number)))
                .map(table -> compaction.map(merged -> merged.applyTo(table)).orElse(table));
        if (after.isEmpty()) {
            tables.remove(name.toString());
        } else if (!after.equals(before)) {
            Optional<Snapshot> predecessor = before.flatMap(readable -> snapshotIn(tables));
            tables.put(name.toString(), publisher.write(transaction, after.get(), predecessor, number));
            requireWithinAllowance(tables);
        }
        summary = Optional.of(TableChangeSummary.of(name, before, after));
        return true;
    }

    Optional<TableChangeSummary> summary() {
        return summary;
    }

    /** Adds what {@code since} cannot tell from the versions of the rows. */
    private TableTraits recorded(TableTraits traits, long number) {
        if (effect == Effect.REPLACE) {
            return added.isEmpty() ? traits : traits.madeIn(number);
        }
        return removed.isEmpty() ? traits : traits.updating(assigned, number);
    }

    private void replace(Optional<SnapshotContents> table) {
        replacement = table;
        effect = Effect.REPLACE;
    }

    private boolean hasOnlyGrown(Optional<SnapshotContents> now) {
        return hasSameColumns(now) && now.get().fileNames().containsAll(examined);
    }

    private boolean hasSameColumns(Optional<SnapshotContents> now) {
        return now.map(SnapshotContents::schema).equals(found.map(SnapshotContents::schema));
    }

    private Optional<Snapshot> snapshotIn(Map<String, Snapshot> tables) {
        return Optional.ofNullable(tables.get(name.toString()));
    }

    private Optional<SnapshotContents> contentsIn(Map<String, Snapshot> tables) throws IOException {
        Optional<Snapshot> snapshot = snapshotIn(tables);
        return snapshot.isEmpty() ? Optional.empty() : publisher.snapshots().readUnlessDamaged(snapshot.get());
    }

    /** All that the analyst who owns this table has. None if it is everybody's. */
    private List<Snapshot> ownersIn(Map<String, Snapshot> tables) {
        return name.owner().stream()
                .flatMap(owner -> tables.entrySet().stream()
                        .filter(table -> table.getKey().startsWith(owner)
                                && TableName.parse(table.getKey()).owner().equals(name.owner())))
                .map(Map.Entry::getValue)
                .toList();
    }

    private void requireWithinAllowance(Map<String, Snapshot> tables) throws IOException {
        List<Snapshot> own = ownersIn(tables);
        long bytes = 0;
        for (Snapshot snapshot : own) {
            bytes += publisher.snapshots().sizeOf(snapshot);
        }
        if (bytes > MOST_OWN_BYTES || own.size() > MOST_OWN_NAMES) {
            throw new CodedException(
                    ErrorCode.FORBIDDEN,
                    "An analyst may keep %d tables and views, of %d MB in all. Drop some, or publish the rows with --out."
                            .formatted(MOST_OWN_NAMES, MOST_OWN_BYTES >> 20));
        }
    }
}
