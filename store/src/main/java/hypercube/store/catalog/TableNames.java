package hypercube.store.catalog;

import hypercube.store.TableName;
import hypercube.store.version.Snapshot;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * What names mean to one reader in one version. The default schema has the tables that are everybody's, and
 * each analyst has a schema of their own name, which others see only as far as it is shared.
 *
 * @param isStillShared whether the table that has a name in this version is shared in the latest
 * @param analyst empty for an operator, who sees everything
 */
record TableNames(Predicate<String> isStillShared, Map<String, Snapshot> tables, Optional<String> analyst) {
    static final String DEFAULT = TableName.DEFAULT_SCHEMA;

    /**
     * A name in the default schema is an analyst's own, unless only everybody's has it. Within a view, that analyst is the
     * view's owner. Empty if no table could have the name.
     */
    Optional<TableName> resolve(Identifier identifier) {
        String table = identifier.name().toLowerCase(Locale.ROOT);
        String[] namespace = identifier.namespace();
        var common = new TableName(Optional.empty(), table);
        if (table.contains(".")) {
            return Optional.empty();
        } else if (namespace.length > 1) {
            return namespace.length == 2 && Stream.of(namespace).allMatch(DEFAULT::equalsIgnoreCase)
                    ? Optional.of(new TableName(Optional.of(DEFAULT), table))
                    : Optional.empty();
        } else if (namespace.length == 0) {
            return Optional.of(common);
        } else if (!isDefault(namespace)) {
            return Optional.of(new TableName(Optional.of(namespace[0].toLowerCase(Locale.ROOT)), table));
        }
        var own = new TableName(StoredView.enclosing().map(TableName::owner).orElse(analyst), table);
        return Optional.of(!tables.containsKey(own.toString()) && tables.containsKey(table) ? common : own);
    }

    /** Empty if there is no such table, and also if the reader may not know of it. */
    Optional<Snapshot> find(TableName name) {
        return Optional.ofNullable(tables.get(name.toString())).filter(snapshot -> maySee(name, snapshot));
    }

    boolean mayChange(TableName name) {
        return analyst.isEmpty() || analyst.equals(name.owner());
    }

    /** The names that can be written without a schema while this one is the current. */
    List<String> in(String[] namespace) {
        return tables.keySet().stream()
                .map(name -> TableName.parse(name).table())
                .distinct()
                .filter(table -> resolve(Identifier.of(namespace, table))
                        .flatMap(this::find)
                        .isPresent())
                .toList();
    }

    List<String> schemas() {
        Stream<String> owners = tables.keySet().stream()
                .map(TableName::parse)
                .filter(name -> find(name).isPresent())
                .flatMap(name -> name.owner().stream());
        return Stream.concat(Stream.of(DEFAULT), Stream.concat(analyst.stream(), owners))
                .distinct()
                .toList();
    }

    /** The schema that means this owner to every reader. An analyst who has the default schema's name has it twice. */
    static String[] namespaceOf(TableName name) {
        return name.owner().equals(Optional.of(DEFAULT))
                ? new String[] {DEFAULT, DEFAULT}
                : name.owner().stream().toArray(String[]::new);
    }

    static boolean isDefault(String[] namespace) {
        return namespace.length == 1 && namespace[0].equalsIgnoreCase(DEFAULT);
    }

    /** To drop a table, or to stop sharing it, also closes its earlier versions. */
    private boolean maySee(TableName name, Snapshot snapshot) {
        return name.owner().isEmpty()
                || mayChange(name)
                || snapshot.sharedWithAll() && isStillShared.test(name.toString());
    }
}
