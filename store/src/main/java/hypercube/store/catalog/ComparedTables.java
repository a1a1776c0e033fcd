package hypercube.store.catalog;

import hypercube.spark.logical.SinceMarks;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.runtime.BoxedUnit;

/** Names the tables for whose sake {@code since} compares two whole results, which explains why a query is slow. */
public final class ComparedTables {
    private ComparedTables() {}

    /** A sentence for each such table that the query reads. */
    public static List<String> notesOn(Dataset<?> query) {
        Set<String> notes = new TreeSet<>();
        query.queryExecution().analyzed().foreachWithSubqueries(step -> {
            if (step instanceof DataSourceV2Relation read) {
                SinceMarks.changeOf(read)
                        .ifPresent(change -> notes.add(
                                "The table %s %s, so the query also runs over that version, to leave out the tuples that it had."
                                        .formatted(read.table().name(), change)));
            }
            return BoxedUnit.UNIT;
        });
        return List.copyOf(notes);
    }
}
