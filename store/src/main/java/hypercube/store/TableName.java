package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Locale;
import java.util.Optional;

/**
 * A table's or a view's name in a version: {@code transfers} if it is everybody's, and {@code ada.watchlist} if an
 * analyst owns it. Only the owner's part may have dots.
 */
public record TableName(Optional<String> owner, String table) {
    /** That of everybody's tables. Spark's catalog API takes one named {@code default} for that of {@code spark_catalog}. */
    public static final String DEFAULT_SCHEMA = "public";

    public static TableName parse(String name) {
        int dot = name.lastIndexOf('.');
        return new TableName(dot < 0 ? Optional.empty() : Optional.of(name.substring(0, dot)), name.substring(dot + 1));
    }

    /** A name as an operator writes it. An analyst who has the default schema's name has it twice. */
    public static TableName written(String name) {
        TableName parsed = parse(name);
        Optional<String> owner = parsed.owner()
                .filter(schema -> !schema.equals(DEFAULT_SCHEMA))
                .map(schema -> schema.equals(DEFAULT_SCHEMA + "." + DEFAULT_SCHEMA) ? DEFAULT_SCHEMA : schema);
        return new TableName(owner, parsed.table());
    }

    /** The table's part as it is stored, or else a refusal. */
    public static String valid(String table) {
        if (!table.matches("[\\p{L}\\p{N}_-]{1,128}")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' cannot name a table; use up to 128 letters, digits, '_' and '-'.".formatted(table));
        }
        return table.toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return owner.map(name -> name + ".").orElse("") + table;
    }
}
