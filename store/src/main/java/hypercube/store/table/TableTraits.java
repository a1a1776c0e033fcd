package hypercube.store.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collection;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * What a snapshot records beside its columns and files. The components' names are part of the stored format.
 *
 * @param view the query of a view, which has no files; otherwise null
 * @param function the definition of a function, which has no files either; otherwise null
 * @param shared whether everybody may read it, though an analyst owns it
 * @param widened the columns that some files store in a narrower type
 * @param updated for each column to which an UPDATE or MERGE has assigned, the last version that did
 * @param madeIn the version that made the table anew with rows; otherwise 0
 */
public record TableTraits(
        String view,
        @JsonInclude(JsonInclude.Include.NON_NULL) FunctionDefinition function,
        boolean shared,
        Set<String> widened,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Long> updated,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long madeIn) {
    public static final TableTraits NONE = new TableTraits(null, null, false, Set.of(), Map.of(), 0);

    public TableTraits {
        updated = updated == null ? Map.of() : updated;
    }

    /** What a name in a version stands for. */
    public enum Kind {
        TABLE,
        VIEW,
        FUNCTION;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    public static TableTraits ofView(String query) {
        return new TableTraits(query, null, false, Set.of(), Map.of(), 0);
    }

    public static TableTraits ofFunction(FunctionDefinition function) {
        return new TableTraits(null, function, false, Set.of(), Map.of(), 0);
    }

    public Kind kind() {
        return view != null ? Kind.VIEW : function != null ? Kind.FUNCTION : Kind.TABLE;
    }

    /** The length of a view's or a function's text. */
    public long characters() {
        Stream<String> texts = function == null
                ? Stream.ofNullable(view)
                : Stream.of(function.parameters(), function.returns(), function.body(), function.comment());
        return texts.mapToLong(String::length).sum();
    }

    public TableTraits sharing(boolean isShared) {
        return new TableTraits(view, function, isShared, widened, updated, madeIn);
    }

    public TableTraits widening(Collection<String> columns) {
        Set<String> all = new TreeSet<>(widened);
        all.addAll(columns);
        return new TableTraits(view, function, shared, all, updated, madeIn);
    }

    public TableTraits updating(Collection<String> columns, long version) {
        Map<String, Long> all = new TreeMap<>(updated);
        columns.forEach(column -> all.put(column, version));
        return new TableTraits(view, function, shared, widened, all, madeIn);
    }

    public TableTraits madeIn(long version) {
        return new TableTraits(view, function, shared, widened, updated, version);
    }
}
