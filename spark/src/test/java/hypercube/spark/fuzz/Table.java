package hypercube.spark.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Rows of text, a type for each column, and the way that Spark holds them. */
record Table(
        String name, List<String> columns, List<Type> types, List<List<String>> rows, Storage storage, int partitions) {
    /** A row's number; two keys of one kind and a key of another; two measures; and a digit to filter and group by. */
    static final List<String> COLUMNS = List.of("id", "a", "b", "c", "x", "y", "tag");

    Table withRows(List<List<String>> rows) {
        return new Table(name, columns, types, rows, storage, partitions);
    }

    Table withStorage(Storage storage, int partitions) {
        return new Table(name, columns, types, rows, storage, partitions);
    }

    /** The select list that gives the text its types, in one dialect. */
    List<String> decoders(Function<Type, String> dialect) {
        return IntStream.range(0, columns.size())
                .mapToObj(i -> dialect.apply(types.get(i)).replace("$", columns.get(i)) + " AS " + columns.get(i))
                .toList();
    }

    /** A Spark query that gives the whole table. */
    String sql() {
        var values = rows.stream()
                .map(row -> row.stream().map(Table::literal).collect(joining(", ", "(", ")")))
                .collect(joining(",\n  "));
        return "SELECT %s FROM (VALUES\n  %s) AS v(%s)"
                .formatted(String.join(", ", decoders(Type::spark)), values, String.join(", ", columns));
    }

    private static String literal(String text) {
        return text == null ? "NULL::STRING" : "'" + text + "'";
    }
}
