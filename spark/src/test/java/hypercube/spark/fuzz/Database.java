package hypercube.spark.fuzz;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A few random tables that can be joined in any way.
 *
 * @param keys the kind of columns a and b
 * @param minorKeys the kind of column c, which has very few values
 * @param fanOut the most rows of one table that have the same key
 */
record Database(Keys keys, Keys minorKeys, Measure x, Measure y, List<Table> tables, int fanOut) {
    /** Raise it to reach what only large inputs do: samples, several chunks, radix partitions, false key matches. */
    static final int LARGEST_TABLE = Integer.getInteger("fuzz.rows", 400);

    private static final double LARGEST_PAIRWISE_JOIN = 125.0 * LARGEST_TABLE * LARGEST_TABLE;
    private static final double HUB_ROWS = 400;

    private enum Skew {
        NONE,
        PERMUTATION,
        POWER_LAW,
        HUB_IN,
        HUB_BOTH_WAYS,
        HEAVY_PAIR
    }

    static Database draw(Dice dice) {
        var minorKeys = dice.chance(0.3) ? Keys.BOOLEANS : Keys.draw(dice);
        var kinds = new Database(Keys.draw(dice), minorKeys, Measure.draw(dice), Measure.draw(dice), List.of(), 0);
        return kinds.drawTables(dice, dice.magnitude(LARGEST_TABLE / 60, LARGEST_TABLE));
    }

    /** Tables on which DuckDB means what Spark means. No two rows have one id, and column c names the row's tag. */
    static Database drawPlain(Dice dice) {
        var measure = Measure.drawPlain(dice);
        var drawn = new Database(Keys.drawPlain(dice), Keys.DIGIT_NAMES, measure, measure, List.of(), 0)
                .drawTables(dice, dice.magnitude(LARGEST_TABLE / 30, LARGEST_TABLE / 4));
        return drawn.withTables(
                drawn.tables.stream().map(Database::withIdsAndNames).toList());
    }

    private static Table withIdsAndNames(Table table) {
        var rows = new ArrayList<List<String>>();
        for (var drawn : table.rows()) {
            var row = new ArrayList<>(drawn);
            var tag = row.get(Table.COLUMNS.indexOf("tag"));
            row.set(Table.COLUMNS.indexOf("id"), String.valueOf(rows.size()));
            row.set(Table.COLUMNS.indexOf("c"), tag == null ? null : Keys.DIGIT_NAMES.value(Integer.parseInt(tag)));
            rows.add(row);
        }
        return table.withRows(rows);
    }

    private Database drawTables(Dice dice, int rows) {
        var skew = dice.pick(Skew.values());
        int values = Math.max(2, skew == Skew.PERMUTATION ? rows / 4 : rows / dice.between(1, 6));
        return withTables(IntStream.range(0, dice.between(1, 3))
                .mapToObj(i -> {
                    int size = i == 0 ? rows : dice.magnitude(1 + rows / 8, rows);
                    return drawTable(dice, "r" + i, skew == Skew.PERMUTATION ? values : size, values, skew);
                })
                .toList());
    }

    Database withTables(List<Table> tables) {
        var counts = new HashMap<String, Integer>();
        for (Table table : tables) {
            for (var row : table.rows()) {
                counts.merge(table.name() + " a " + row.get(1), 1, Integer::sum);
                counts.merge(table.name() + " b " + row.get(2), 1, Integer::sum);
            }
        }
        return new Database(
                keys, minorKeys, x, y, tables, counts.values().stream().reduce(2, Math::max));
    }

    Database asSnapshots() {
        return withTables(tables.stream()
                .map(table -> table.withStorage(Storage.SNAPSHOT, table.partitions()))
                .toList());
    }

    /** When so many of their appends have been made. */
    Database afterAppends(int made, int all) {
        return withTables(tables.stream()
                .map(table -> table.withRows(table.rows()
                        .subList(0, table.rows().size() - table.rows().size() * (all - made) / (2 * all))))
                .toList());
    }

    Measure measure(String column) {
        return column.equals("x") ? x : y;
    }

    boolean isExact(String column) {
        int index = Table.COLUMNS.indexOf(column);
        return tables.stream().allMatch(table -> table.types().get(index).exact());
    }

    /** Whether its sum is the same in any order and any engine: it is exact, and cannot overflow. */
    boolean isSummable(String column) {
        int index = Table.COLUMNS.indexOf(column);
        return tables.stream()
                .allMatch(table -> table.types()
                        .get(index)
                        .spark()
                        .matches("CAST\\(. AS (INT|SMALLINT|DECIMAL\\([12]?., .\\))\\)"));
    }

    int mostRows() {
        return tables.stream().mapToInt(table -> table.rows().size()).max().orElseThrow();
    }

    /** How many atoms a connected join may have, if the oracles, which join pairs, are to finish soon. */
    int mostAtoms() {
        return 1 + (int) (Math.log(LARGEST_PAIRWISE_JOIN / mostRows()) / Math.log(fanOut));
    }

    private Table drawTable(Dice dice, String name, int size, int values, Skew skew) {
        var keyType = dice.pick(keys.types());
        var types = List.of(
                Type.BIGINT,
                keyType,
                dice.chance(0.7) ? keyType : dice.pick(keys.types()),
                dice.pick(minorKeys.types()),
                dice.pick(x.types()),
                dice.pick(y.types()),
                Type.INT);
        double nulls = dice.pick(0.0, 0.0, 0.03, 0.15);
        double duplicates = dice.pick(0.0, 0.05, 0.25);
        var rows = new ArrayList<List<String>>();
        for (int id = 0; id < size; id++) {
            if (id > 0 && skew != Skew.PERMUTATION && dice.chance(duplicates)) {
                rows.add(dice.pick(rows));
                continue;
            }
            int[] edge = drawEdge(dice, id, values, skew);
            var row = Arrays.asList(
                    String.valueOf(id),
                    keys.value(edge[0]),
                    keys.value(edge[1]),
                    minorKeys.value(dice.between(0, 2)),
                    x.drawValue(dice),
                    y.drawValue(dice),
                    String.valueOf(dice.between(0, 9)));
            row.subList(1, row.size()).replaceAll(text -> dice.chance(nulls) ? null : text);
            rows.add(row);
        }
        return new Table(name, Table.COLUMNS, types, rows, Storage.draw(dice), dice.pick(1, 2, 3, 4));
    }

    private static int[] drawEdge(Dice dice, int id, int values, Skew skew) {
        int from = dice.between(0, values - 1);
        int to = dice.between(0, values - 1);
        double hub = Math.min(0.3, HUB_ROWS / values);
        boolean heavy = dice.chance(hub);
        return switch (skew) {
            case NONE -> new int[] {from, to};
            case PERMUTATION -> new int[] {id, dice.chance(0.3) ? id : id ^ 1};
            case POWER_LAW -> new int[] {dice.magnitude(1, values) - 1, dice.magnitude(1, values) - 1};
            case HUB_IN -> new int[] {from, heavy ? 0 : to};
            case HUB_BOTH_WAYS -> new int[] {dice.chance(Math.min(0.2, hub)) ? 1 : from, heavy ? 1 : to};
            case HEAVY_PAIR -> heavy ? new int[] {id % 2, 1 - id % 2} : new int[] {from, to};
        };
    }
}
