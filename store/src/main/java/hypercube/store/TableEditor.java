package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.table.SnapshotContents;
import hypercube.store.version.LoadTransaction;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.Snapshot;
import hypercube.store.version.TableLifetimes;
import hypercube.store.version.VersionPin;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.commons.lang3.exception.ExceptionUtils;

/** Publishes the versions that come from no files: a statement's, and a rollback's. */
record TableEditor(VersionPublisher publisher) {
    private static final int MOST_RUNS = 10;

    /** A statement that has lost a race holds the others up for so many times its longest run, at most. */
    private static final int RUNS_IN_A_TURN = 3;

    Receipt change(
            TableName table, PublishConditions conditions, BiConsumer<TableDraft, Optional<VersionPin>> statement)
            throws IOException {
        Optional<Receipt> repeated = publisher.check(conditions);
        if (repeated.isPresent()) {
            return repeated.get();
        }
        try (LoadTransaction transaction = publisher.begin()) {
            var draft = new TableDraft(publisher, transaction, table);
            Set<String> changed = Set.of(table.toString());
            long longestNanos = 0;
            for (int run = 0; run < MOST_RUNS; run++) {
                if (run > 0) {
                    transaction.turn().claim(changed, Duration.ofNanos(RUNS_IN_A_TURN * longestNanos));
                }
                long began = System.nanoTime();
                try (VersionPin base = publisher.pins().pinLatest().orElse(null)) {
                    draft.startAt(base == null ? Map.of() : base.version().tables());
                    try {
                        statement.accept(draft, Optional.ofNullable(base));
                    } catch (Exception failure) { // Spark throws checked exceptions undeclared.
                        // Its own earlier attempt may have made or dropped the table since the key was looked up.
                        return publisher
                                .check(conditions)
                                .orElseThrow(() -> ExceptionUtils.<RuntimeException>asRuntimeException(failure));
                    }
                }
                longestNanos = Math.max(longestNanos, System.nanoTime() - began);
                Optional<Receipt> receipt = publisher.publish(transaction, changed, conditions, draft::applyTo);
                if (receipt.isPresent()) {
                    return receipt.get().repeated()
                            ? receipt.get()
                            : new Receipt(receipt.get().version(), false, draft.summary());
                }
            }
        }
        throw new CodedException(
                ErrorCode.TABLE_CHANGED,
                "Others changed %s under each of %d runs of the statement, so it changed nothing. Try later."
                        .formatted(table, MOST_RUNS));
    }

    /** @param table without it, all that no analyst owns */
    Receipt rollBack(long number, Optional<TableName> table, PublishConditions conditions) throws IOException {
        Optional<Receipt> repeated = publisher.check(conditions);
        if (repeated.isPresent()) {
            return repeated.get();
        }
        try (LoadTransaction transaction = publisher.begin();
                VersionPin old = publisher.pins().pin(number)) {
            Map<String, Snapshot> wanted = new TreeMap<>(old.version().tables());
            Predicate<String> goesBack = name -> table.map(TableName.parse(name)::equals)
                    .orElse(TableName.parse(name).owner().isEmpty());
            wanted.keySet().removeIf(goesBack.negate());
            if (table.isPresent() && wanted.isEmpty()) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION, "Version %d has no table %s.".formatted(number, table.get()));
            }
            transaction.borrowFrom(number);
            for (Snapshot snapshot : wanted.values()) {
                SnapshotContents contents = publisher.snapshots().read(snapshot);
                publisher.snapshots().verifier().requireSound(contents.files(), contents.schema());
            }
            return publisher
                    .publish(transaction, wanted.keySet(), conditions, (tables, next) -> {
                        Map<String, Snapshot> back = new TreeMap<>();
                        for (String name : wanted.keySet()) {
                            back.put(name, withPresentSharing(name, old.version(), transaction, next));
                        }
                        tables.keySet().removeIf(goesBack);
                        tables.putAll(back);
                        return true;
                    })
                    .orElseThrow();
        }
    }

    /** A rollback brings back rows, but no rights. A table that has been dropped since comes back private. */
    private Snapshot withPresentSharing(String name, LoadVersion old, LoadTransaction transaction, long next)
            throws IOException {
        LoadVersion latest = publisher.history().manifest(next - 1);
        boolean isShared = latest.tables().containsKey(name)
                && latest.tables().get(name).sharedWithAll()
                && new TableLifetimes(publisher.history()).hasLasted(name, old, latest);
        Snapshot snapshot = old.tables().get(name);
        if (snapshot.sharedWithAll() == isShared) {
            return snapshot;
        }
        SnapshotContents table = publisher.snapshots().read(snapshot);
        return publisher.write(transaction, table.with(table.traits().sharing(isShared)), Optional.of(snapshot), next);
    }
}
