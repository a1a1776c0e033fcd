package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.table.FileSlice;
import hypercube.store.version.LoadVersion;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.runtime.BoxedUnit;

/**
 * Finds the tables in which {@code since} takes old rows for new ones, because they were saved again. Such a table had rows
 * in the version that is asked about, and now has only later ones. So it does not matter which statement replaced them.
 */
public final class ReplacedTables {
    private record NewRows(String table, long since) {}

    private ReplacedTables() {}

    /** A sentence for each such table that the query reads. */
    public static List<String> notesOn(Dataset<?> query) {
        Set<NewRows> asked = new LinkedHashSet<>();
        query.queryExecution().analyzed().foreachWithSubqueries(step -> {
            if (step instanceof Filter filter
                    && filter.condition() instanceof GreaterThan test
                    && test.left() instanceof Attribute column
                    && column.metadata().contains(ViewBinding.ASKED_SINCE)
                    && test.right() instanceof Literal literal
                    && literal.value() instanceof Long since
                    && filter.child() instanceof DataSourceV2Relation read
                    && read.table() instanceof SnapshotTable table) {
                asked.add(new NewRows(table.name(), since));
            }
            return BoxedUnit.UNIT;
        });
        return asked.stream()
                .filter(rows -> wereAllReplaced(rows, VersionCatalog.of(query.sparkSession())))
                .sorted(Comparator.comparing(NewRows::table))
                .map(rows ->
                        ("The table %s was replaced after version %d, so all of its rows count as new, and the result"
                                        + " may repeat old tuples. A MERGE or an append leaves old rows old.")
                                .formatted(rows.table(), rows.since()))
                .toList();
    }

    private static boolean wereAllReplaced(NewRows rows, VersionCatalog catalog) {
        return rows.since() > 0
                && catalog.version()
                        .flatMap(read -> catalog.table(read, rows.table()))
                        .filter(table -> hasOnlyRowsAfter(table, rows.since()))
                        .isPresent()
                && mayHaveHadRows(rows, catalog);
    }

    private static boolean hasOnlyRowsAfter(SnapshotTable table, long since) {
        List<FileSlice> slices = table.contents().slices();
        return table.snapshot().rows() > 0
                && slices.stream().allMatch(slice -> slice.rows() == 0 || table.versionOf(slice) > since);
    }

    /** An old manifest that is damaged or was given up must not stop a query that does not need it. */
    private static boolean mayHaveHadRows(NewRows rows, VersionCatalog catalog) {
        try {
            LoadVersion then = catalog.store().manifest(rows.since());
            return catalog.table(then, rows.table())
                    .filter(table -> table.snapshot().rows() > 0)
                    .isPresent();
        } catch (CodedException unknown) {
            if (unknown.code() != ErrorCode.CORRUPT_STORE) {
                throw unknown;
            }
            return true;
        }
    }
}
