package hypercube.core.layout;

import java.util.List;

/**
 * What a night has wanted of a layout, by the names of tables and columns. It names no version and no cluster, so it can be
 * stored, and applied to the tables as they are later. Only speed depends on it.
 */
public record LayoutDesign(List<Table> tables) {
    /** @param type as SQL writes it */
    public record Column(String name, String type) {}

    /** @param queries how many of the night's joined on it. If memory is short, the least used copies are left out */
    public record Key(List<Column> columns, int queries) {
        public Key {
            columns = List.copyOf(columns);
        }
    }

    /**
     * @param keys one for each copy
     * @param order the column by which each key's rows are sorted, or null
     */
    public record Table(String name, List<Column> columns, List<Key> keys, Column order) {
        public Table {
            columns = List.copyOf(columns);
            keys = List.copyOf(keys);
        }

        private boolean covers(Table other) {
            return name.equals(other.name)
                    && columns.containsAll(other.columns)
                    && keyColumns().containsAll(other.keyColumns());
        }

        private List<List<Column>> keyColumns() {
            return keys.stream().map(Key::columns).toList();
        }
    }

    public LayoutDesign {
        tables = List.copyOf(tables);
    }

    /** Whether a layout of this design has every table, column and copy of the other. */
    public boolean covers(LayoutDesign other) {
        return other.tables.stream().allMatch(theirs -> tables.stream().anyMatch(own -> own.covers(theirs)));
    }
}
