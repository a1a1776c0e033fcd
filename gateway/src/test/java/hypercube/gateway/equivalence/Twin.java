package hypercube.gateway.equivalence;

import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A piece of SQL in two forms that must mean the same.
 *
 * @param ours uses the store's features, and runs on hypercube
 * @param plain has them written out, and runs on DuckDB
 */
record Twin(String ours, String plain) {
    static Twin same(Object text) {
        return new Twin(text.toString(), text.toString());
    }

    /** A part that is no twin stands in both forms. */
    static Twin of(String format, Object... parts) {
        return differing(format, format, parts);
    }

    static Twin differing(String oursFormat, String plainFormat, Object... parts) {
        return new Twin(
                oursFormat.formatted(forms(parts, Twin::ours)), plainFormat.formatted(forms(parts, Twin::plain)));
    }

    private static Object[] forms(Object[] parts, Function<Twin, String> form) {
        return Stream.of(parts)
                .map(part -> part instanceof Twin twin ? form.apply(twin) : part)
                .toArray();
    }
}
