package hypercube.gateway.sql;

import static org.apache.spark.sql.functions.col;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.night.ResultOrigin;
import hypercube.gateway.result.ResultComparison;
import hypercube.spark.logical.ResultMark;
import hypercube.spark.sweep.SweptRow;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.util.QuotingUtils;
import org.apache.spark.sql.classic.SparkSession;

/**
 * One call of {@code results} or {@code result_changes}. Its plan's {@link ResultMark} holds it as JSON, so that {@link
 * ResultBinding} can ask it again. An argument that was left out is null.
 *
 * @param definition the stored view or function whose text has the call; null if there is none
 */
record ResultCall(String function, String query, List<String> key, String night, String previous, String definition) {
    static final String RESULTS = "results";
    static final String CHANGES = "result_changes";

    /** The report's field for the columns that hold aggregates over only the new tuples. */
    static final String PARTIAL_COLUMNS = "partial_columns";

    /** The rows that the call means now, for the session's reader and night. */
    ResultMark answer(SparkSession session) {
        return VersionCatalog.of(session).store().onDisk(() -> {
            var lookup = new ResultLookup(
                    session, query, Optional.ofNullable(definition).map(TableName::parse));
            ResultLookup.Found present = lookup.in(Optional.ofNullable(night));
            Optional<SweptRow> row = rowToKeep(session, lookup, present);
            if (function.equals(RESULTS)) {
                return marked(rowsOf(session, present, row).rows(), present, present.origin());
            }
            Optional<ResultLookup.Found> earlier = earlierThan(present, lookup);
            List<String> swept = earlier.filter(found -> row.isEmpty() && sweepsAlike(found, present))
                    .map(found -> found.origin().parameters())
                    .orElse(List.of());
            Dataset<Row> changes = new ResultComparison(rowsOf(session, present, row), Optional.ofNullable(key), swept)
                    .with(earlier.map(found -> rowsOf(session, found, row.filter(any -> sweepsAlike(found, present)))));
            if (previous == null && present.origin().since() != null) {
                changes = withoutGone(changes);
            }
            return marked(changes, present, earlier.orElse(present).origin());
        });
    }

    private Optional<ResultLookup.Found> earlierThan(ResultLookup.Found present, ResultLookup lookup)
            throws IOException {
        if (previous != null) {
            return Optional.of(lookup.in(Optional.of(previous)));
        }
        Optional<ResultOrigin> displaced =
                night == null && !lookup.isTonight(present.night()) ? lookup.displacedBy(present) : Optional.empty();
        if (displaced.isPresent()) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "[BAD_ARGUMENT] The latest result of %s is from a sweep or an older version. Say which night's changes you mean: night => '%s' for that one, or night => '%s'."
                            .formatted(
                                    query,
                                    present.night().name(),
                                    displaced.get().night()));
        }
        return lookup.before(present);
    }

    /** In a sweep, each row of parameters reads the rows that the same night has found for it, as a night of its own would. */
    private Optional<SweptRow> rowToKeep(SparkSession session, ResultLookup lookup, ResultLookup.Found found) {
        Optional<SweptRow> row = SweptRow.current()
                .filter(own -> !Collections.disjoint(own.names(), found.origin().parameters()));
        boolean isSameSweep = row.isPresent()
                && lookup.isTonight(found.night())
                && GatewayNights.of(session)
                        .map(running -> running.submission().queries().get(query))
                        .flatMap(SweepClause::in)
                        .filter(sweep -> sweep.values().equals(row.get().table()))
                        .isPresent();
        if (row.isPresent() && !isSameSweep && night == null) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "The sweep cannot run: %s has the rows of another sweep's parameters. Run both queries in one sweep, or read all those rows with night => '%s'."
                            .formatted(found.result(), found.night().name()));
        }
        return row.filter(any -> isSameSweep);
    }

    /** An old row is missing from a result of only the new tuples, whether it has gone or not. */
    private static Dataset<Row> withoutGone(Dataset<Row> changes) {
        var change = changes.queryExecution().analyzed().output().last();
        return changes.where(SparkInternals.columnOf(change).notEqual("gone"));
    }

    private static boolean sweepsAlike(ResultLookup.Found one, ResultLookup.Found other) {
        return one.origin().parameters().equals(other.origin().parameters());
    }

    private static ResultComparison.Side rowsOf(
            SparkSession session, ResultLookup.Found found, Optional<SweptRow> only) {
        Dataset<Row> rows = found.result().rows(session);
        for (String name : only.map(SweptRow::names).orElse(List.of())) {
            rows = rows.where(col(QuotingUtils.quoteIdentifier(name))
                            .eqNullSafe(SparkInternals.columnOf(only.get().valueOf(name))))
                    .drop(name);
        }
        return new ResultComparison.Side(found.result().toString(), rows);
    }

    private ResultMark marked(Dataset<Row> rows, ResultLookup.Found found, ResultOrigin earlier) throws IOException {
        ResultOrigin present = found.origin();
        var partial = new ArrayList<String>();
        if (present.since() != null) {
            found.night()
                    .reportOf(query)
                    .orElseThrow()
                    .path(PARTIAL_COLUMNS)
                    .forEach(name -> partial.add(name.asText()));
        }
        return ResultMark.of(
                rows.queryExecution().analyzed(),
                Json.write(this),
                Math.max(present.version(), earlier.version()),
                Optional.ofNullable(present.since()),
                partial);
    }
}
