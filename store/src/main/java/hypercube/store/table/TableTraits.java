package hypercube.store.table;

import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;

/**
 * What a snapshot records beside its columns and files. The components' names are part of the stored format.
 *
 * @param view the query of a view, which has no files; null for a table
 * @param shared whether everybody may read it, though an analyst owns it
 * @param widened the columns that some files store in a narrower type
 */
public record TableTraits(String view, boolean shared, Set<String> widened) {
    public static final TableTraits NONE = new TableTraits(null, false, Set.of());

    public TableTraits sharing(boolean isShared) {
        return new TableTraits(view, isShared, widened);
    }

    public TableTraits widening(Collection<String> columns) {
        Set<String> all = new TreeSet<>(widened);
        all.addAll(columns);
        return new TableTraits(view, shared, all);
    }
}
