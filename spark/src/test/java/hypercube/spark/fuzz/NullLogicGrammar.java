package hypercube.spark.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws SQL that Spark and DuckDB read alike, in which NULLs and empty inputs decide the answer. Every relation has the
 * whole numbers {@code a} and {@code b}, so names are reused all the time. A LIMIT follows a sort by all columns, so each
 * query has one right answer.
 */
final class NullLogicGrammar {
    static final List<String> TABLES = List.of("t", "u", "v");
    private static final List<String> COLUMNS = List.of("a", "b");
    private static final int MOST_ROWS = 6;
    private static final String EQUAL_OR_BOTH_NULL = "%1$s = %2$s OR %1$s IS NULL AND %2$s IS NULL";

    private final Dice dice;
    private int constructsLeft;
    private int aliases;

    private record From(String sql, List<String> columns) {}

    NullLogicGrammar(Dice dice) {
        this.dice = dice;
        this.constructsLeft = dice.between(1, 3);
    }

    String query() {
        return switch (dice.between(0, 9)) {
            case 0, 1 -> grouped();
            case 2 -> total(List.of());
            case 3 -> topRows(List.of());
            case 4 -> setOperation(List.of());
            default -> select(List.of());
        };
    }

    /** Forms that need several things to meet, which {@link #query} draws too seldom. */
    String narrowQuery() {
        constructsLeft = 0;
        String table = dice.pick(TABLES);
        From one = aliased(dice.chance(0.3) ? "(" + topRows(List.of()) + ")" : table);
        From other = aliased(table);
        String all = String.join(", ", one.columns);
        return switch (dice.between(0, 3)) {
            case 0 ->
                "SELECT %s FROM %s JOIN %s ON NOT %s"
                        .formatted(all, one.sql, other.sql, link(one.columns, other.columns, EQUAL_OR_BOTH_NULL));
            case 1 ->
                "SELECT * FROM %s, LATERAL (SELECT * FROM %s WHERE %s ORDER BY %s)"
                        .formatted(
                                one.sql,
                                other.sql,
                                link(other.columns, one.columns, dice.pick(linkForm(), "%s = 3 - %s")),
                                sortAndLimit());
            case 2 -> "SELECT %s, %s BETWEEN 1 AND 2 FROM %s".formatted(all, scalarSubquery(one.columns), one.sql);
            default -> {
                String rows = "SELECT %s AS a, %s AS b FROM %s"
                        .formatted(value(other.columns), value(other.columns), other.sql);
                yield rows + " EXCEPT " + rows + " WHERE " + condition(other.columns);
            }
        };
    }

    /** An element of an array, whose index is in range or NULL. */
    String indexQuery() {
        From from = from();
        constructsLeft = 0;
        String elements = Stream.generate(() -> dice.chance(0.8) ? constant() : operand(from.columns))
                .limit(3)
                .collect(joining(", "));
        String element = "element_at(array(%s), %sCAST(%s %% 3 + 1 AS INT))"
                .formatted(elements, dice.pick("", "-"), value(from.columns));
        return switch (dice.between(0, 3)) {
            case 0 -> "SELECT * FROM %s WHERE %s%s%s".formatted(from.sql, element, comparator(), constant());
            case 1 -> "SELECT %s, %s FROM %s GROUP BY 1".formatted(element, aggregate(from), from.sql);
            default -> "SELECT *, %s FROM %s".formatted(element, from.sql);
        };
    }

    /** A frame of days, months or years, over times near the ends of months and a leap day. */
    String frameQuery() {
        String times = Stream.generate(() -> "(TIMESTAMP '%s %s:00:00')"
                        .formatted(
                                dice.pick(
                                        "2023-02-28",
                                        "2024-01-30",
                                        "2024-01-31",
                                        "2024-02-28",
                                        "2024-02-29",
                                        "2024-03-30",
                                        "2024-03-31"),
                                dice.pick("06", "12", "18")))
                .limit(dice.between(8, 14))
                .collect(joining(", ", "", dice.pick("", ", (NULL)")));
        String span = "INTERVAL " + dice.pick("1 MONTH", "1 MONTH", "2 MONTH", "1 YEAR", "30 DAY");
        String frame = dice.pick(
                "%s PRECEDING AND CURRENT ROW",
                "CURRENT ROW AND %s FOLLOWING",
                "%1$s PRECEDING AND %1$s FOLLOWING",
                "UNBOUNDED PRECEDING AND %s " + dice.pick("PRECEDING", "FOLLOWING"),
                "%s " + dice.pick("PRECEDING", "FOLLOWING") + " AND UNBOUNDED FOLLOWING");
        From from = aliased(dice.pick(TABLES));
        String window = "%sORDER BY ts%s RANGE BETWEEN %s"
                .formatted(dice.pick("", "PARTITION BY a "), direction(), frame.formatted(span));
        return "SELECT a, b, CAST(ts AS STRING), %s OVER (%s) FROM (VALUES %s) times(ts) LEFT JOIN %s ON true"
                .formatted(
                        dice.pick("count(*)", "count(b)", "sum(b)", "min(hour(ts))", "max(day(ts))"),
                        window,
                        times,
                        from.sql);
    }

    /** A subquery that reads the outer row in an ON clause, below a GROUP BY, or beside a subquery of its own. */
    String nestedQuery() {
        constructsLeft = 0;
        From outer = relation();
        From inner = relation();
        From third = relation();
        String link = link(inner.columns, outer.columns);
        String rows = switch (dice.between(0, 3)) {
            case 0 -> "JOIN %s ON %s AND %s".formatted(third.sql, link(third.columns, inner.columns), link);
            case 1 ->
                "WHERE %s AND %s%s%s"
                        .formatted(link, dice.pick(outer.columns), comparator(), scalarSubquery(inner.columns));
            case 2 -> "WHERE %s AND %s".formatted(link(inner.columns, outer.columns, "%s = %s"), link);
            default -> "WHERE %s OR %s".formatted(link, subqueryCondition(inner.columns));
        };
        String found = "(SELECT %s FROM %s %s) found".formatted(String.join(", ", inner.columns), inner.sql, rows);
        return dice.pick(
                        "SELECT * FROM %s WHERE EXISTS (SELECT a FROM %s)",
                        "SELECT * FROM %s WHERE NOT EXISTS (SELECT a FROM %s GROUP BY a)",
                        "SELECT * FROM %s WHERE b IN (SELECT a FROM %s)",
                        "SELECT *, (SELECT count(b) FROM %2$s) FROM %1$s",
                        "SELECT *, (SELECT sum(b) + (SELECT count(*) FROM t) FROM %2$s) FROM %1$s",
                        "SELECT * FROM %s, LATERAL %s")
                .formatted(outer.sql, found);
    }

    /** DuckDB has other names for the functions of arrays. */
    static String forDuckDb(String sql) {
        return sql.replace("element_at(array(", "list_extract(list_value(");
    }

    /** @param outer the columns of the enclosing query that it may read */
    private String subquery(List<String> outer) {
        if (outer.isEmpty() || dice.chance(0.35)) return query();
        return switch (dice.between(0, 6)) {
            case 0, 1 -> topRows(outer);
            case 2 -> total(outer);
            case 3 -> setOperation(outer);
            default -> select(outer);
        };
    }

    private String select(List<String> outer) {
        From from = from();
        return "SELECT %s%s AS a, %s AS b FROM %s%s"
                .formatted(
                        dice.chance(0.1) ? "DISTINCT " : "",
                        value(from.columns),
                        value(from.columns),
                        from.sql,
                        where(from, outer));
    }

    private String topRows(List<String> outer) {
        return select(outer) + " ORDER BY " + sortAndLimit();
    }

    private String sortAndLimit() {
        String keys = dice.shuffled(List.of(1, 2)).stream()
                .map(key -> key + direction())
                .collect(joining(", "));
        return keys + " LIMIT " + dice.between(1, 3) + (dice.chance(0.2) ? " OFFSET 1" : "");
    }

    private String direction() {
        return dice.pick("", " DESC") + dice.pick(" NULLS FIRST", " NULLS LAST");
    }

    private String setOperation(List<String> outer) {
        return "(%s) %s%s (%s)"
                .formatted(
                        select(outer), dice.pick("UNION", "EXCEPT", "INTERSECT"), dice.pick("", " ALL"), select(outer));
    }

    private String total(List<String> outer) {
        From from = from();
        String beside = dice.chance(0.5) ? aggregate(from) : value(List.of());
        return "SELECT %s AS a, %s AS b FROM %s%s%s"
                .formatted(aggregate(from), beside, from.sql, where(from, outer), having(from));
    }

    private String grouped() {
        From from = from();
        // Spark refuses to sort by an aggregate of a key that has an alias, so the first key is one that needs none.
        List<String> keys = from.columns.subList(0, dice.pick(1, 1, 2));
        String groups = dice.pick("%s", "ROLLUP (%s)", "CUBE (%s)", "GROUPING SETS ((%s), ())")
                .formatted(String.join(", ", keys));
        String order = dice.chance(0.4) ? " ORDER BY " + aggregate(from) + direction() + ", " + sortAndLimit() : "";
        return "SELECT %s, %s AS b FROM %s%s GROUP BY %s%s%s"
                .formatted(keys.get(0), aggregate(from), from.sql, where(from, List.of()), groups, having(from), order);
    }

    private String aggregate(From from) {
        return dice.pick(
                        "count(*)",
                        "count(%s)",
                        "count(DISTINCT %s)",
                        "sum(%s)",
                        "min(%s)",
                        "max(%s)",
                        "sum(coalesce(%s, 1))")
                .formatted(dice.pick(from.columns));
    }

    private String having(From from) {
        return dice.chance(0.2) ? " HAVING " + aggregate(from) + comparator() + constant() : "";
    }

    private String where(From from, List<String> outer) {
        if (outer.isEmpty()) return dice.chance(0.5) ? " WHERE " + condition(from.columns) : "";
        return " WHERE " + link(from.columns, outer) + (dice.chance(0.25) ? " AND " + condition(from.columns) : "");
    }

    private From from() {
        From left = relation();
        if (!nests(0.2)) return left;
        boolean lateral = dice.chance(0.3);
        From right = lateral ? aliased("LATERAL (" + subquery(left.columns) + ")") : relation();
        List<String> columns =
                Stream.concat(left.columns.stream(), right.columns.stream()).toList();
        String kind = lateral ? dice.pick("INNER", "LEFT") : dice.pick("INNER", "INNER", "LEFT", "RIGHT", "FULL");
        String on = lateral ? "true" : link(left.columns, right.columns);
        // DuckDB allows no subquery in an outer join's condition.
        if (kind.equals("INNER") && dice.chance(0.4)) on += dice.pick(" AND ", " OR ") + condition(columns);
        return new From("%s %s JOIN %s ON %s".formatted(left.sql, kind, right.sql, on), columns);
    }

    private From relation() {
        return aliased(nests(0.25) ? "(" + query() + ")" : dice.pick(TABLES));
    }

    private From aliased(String relation) {
        String alias = "r" + aliases++;
        return new From(
                relation + " " + alias,
                COLUMNS.stream().map(name -> alias + "." + name).toList());
    }

    private String link(List<String> own, List<String> other) {
        return link(own, other, linkForm());
    }

    private String linkForm() {
        return dice.pick(
                "%s = %s",
                "%s = %s",
                "%s = %s + 1",
                "%s" + comparator() + "%s",
                "%s IS NOT DISTINCT FROM %s",
                EQUAL_OR_BOTH_NULL,
                "%1$s = %2$s AND %1$s > 1 OR %1$s = %2$s AND %2$s < 1",
                "%2$s > 1");
    }

    private String link(List<String> own, List<String> other, String form) {
        return (dice.chance(0.2) ? "NOT (" : "(") + form.formatted(dice.pick(own), dice.pick(other)) + ")";
    }

    private String condition(List<String> columns) {
        return "(" + (nests(0.45) ? subqueryCondition(columns) : plainCondition(columns)) + ")";
    }

    private String subqueryCondition(List<String> columns) {
        String not = dice.pick("", "NOT ");
        if (dice.chance(0.35)) return not + "EXISTS (" + subquery(columns) + ")";
        From list = aliased("(" + subquery(columns) + ")");
        return "%s %sIN (SELECT %s FROM %s)".formatted(value(columns), not, dice.pick(list.columns), list.sql);
    }

    private String plainCondition(List<String> columns) {
        return switch (dice.between(0, 9)) {
            case 0 -> "NOT " + condition(columns);
            case 1, 2 -> condition(columns) + dice.pick(" AND ", " OR ", " OR ", " = ") + condition(columns);
            case 3 -> condition(columns) + dice.pick(" IS ", " IS NOT ") + dice.pick("NULL", "TRUE", "FALSE");
            case 4 -> value(columns) + dice.pick(" IS NULL", " IS NOT NULL");
            case 5 -> value(columns) + dice.pick("", " NOT") + " BETWEEN " + operand(columns) + " AND 2";
            case 6 -> value(columns) + dice.pick("", " NOT") + " IN (" + operand(columns) + ", " + constant() + ")";
            default -> value(columns) + comparator() + operand(columns);
        };
    }

    private String value(List<String> columns) {
        if (nests(0.12)) return scalarSubquery(columns);
        return switch (dice.between(0, 15)) {
            case 0, 1 -> "CAST(" + condition(columns) + " AS INT)";
            case 2 -> "CASE WHEN %s THEN %s ELSE %s END".formatted(condition(columns), value(columns), constant());
            case 3 -> "%s(%s, %s)".formatted(dice.pick("coalesce", "nullif"), value(columns), operand(columns));
            case 4 -> "(" + value(columns) + " + 1)";
            default -> operand(columns);
        };
    }

    private String scalarSubquery(List<String> columns) {
        From from = from();
        String rows = " FROM " + from.sql + where(from, dice.chance(0.7) ? columns : List.of());
        return dice.chance(0.6)
                ? "(SELECT " + aggregate(from) + rows + having(from) + ")"
                : "(SELECT %s%s ORDER BY %s%s, 1 LIMIT 1)"
                        .formatted(value(from.columns), rows, dice.pick(from.columns), direction());
    }

    private String operand(List<String> columns) {
        return columns.isEmpty() || dice.chance(0.15) ? constant() : dice.pick(columns);
    }

    private String constant() {
        return dice.chance(0.1) ? "CAST(NULL AS INT)" : String.valueOf(dice.between(0, 3));
    }

    /** Whether to draw a join or a subquery here. A query gets few, so that a failure can be read without shrinking. */
    private boolean nests(double probability) {
        return dice.chance(probability) && constructsLeft-- > 0;
    }

    private String comparator() {
        return dice.pick(" = ", " <> ", " < ", " >= ", " IS DISTINCT FROM ");
    }

    /** A table of up to six rows, perhaps of none. Spark computes much of a query over VALUES while it plans, so most are ranges. */
    String table() {
        double nulls = dice.pick(0.0, 0.25, 0.25, 0.5);
        int rows = dice.between(0, MOST_ROWS);
        if (rows > 0 && dice.chance(0.3)) {
            return Stream.generate(() -> "(" + field(nulls) + ", " + field(nulls) + ")")
                    .limit(rows)
                    .collect(joining(", ", "SELECT * FROM (VALUES ", ") w(a, b)"));
        }
        return "SELECT %s AS a, %s AS b FROM range(%d) w(id) WHERE id < %d"
                .formatted(fieldById(nulls), fieldById(nulls), MOST_ROWS, rows);
    }

    private String fieldById(double nulls) {
        return IntStream.range(1, MOST_ROWS)
                .mapToObj(id -> " WHEN " + id + " THEN " + field(nulls))
                .collect(joining("", "CASE id", " ELSE " + field(nulls) + " END"));
    }

    private String field(double nulls) {
        return dice.chance(nulls) ? "CAST(NULL AS INT)" : String.valueOf(dice.between(0, 3));
    }
}
