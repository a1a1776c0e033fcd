package hypercube.store.catalog;

import hypercube.store.table.ColumnBounds;
import hypercube.store.table.FileSlice;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.read.colstats.ColumnStatistics;

/** The least and greatest value of a column in the files that a scan reads, as a long. They are bounds, and no estimates. */
record ScannedExtremes(Optional<Object> min, Optional<Object> max) implements ColumnStatistics {
    /** For the columns that have bounds in every slice. */
    static Map<NamedReference, ColumnStatistics> of(List<FileSlice> slices) {
        Map<NamedReference, ColumnStatistics> extremes = new HashMap<>();
        slices.stream()
                .map(FileSlice::bounds)
                .reduce(ColumnBounds::union)
                .ifPresent(all -> all.columns()
                        .forEach((name, span) -> extremes.put(
                                Expressions.column("`" + name + "`"),
                                new ScannedExtremes(Optional.of(span.least()), Optional.of(span.greatest())))));
        return extremes;
    }
}
