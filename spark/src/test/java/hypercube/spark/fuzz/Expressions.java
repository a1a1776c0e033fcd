package hypercube.spark.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Draws expressions for a {@link NestedQuery}, over the aliases that it is given. Spark and DuckDB read them alike. */
record Expressions(Dice dice, Database database) {
    String column(String alias) {
        return alias + "." + dice.pick(Table.COLUMNS);
    }

    String filter(String alias) {
        return dice.chance(0.1)
                ? "%s %s %de-1".formatted(arithmetic(alias), dice.pick("<", ">=", "<>"), dice.between(3, 30))
                : bind(new Conditions(dice, database).filter(), alias, alias);
    }

    String key(String p, String q) {
        var computed = dice.pick(database.keys().computed());
        var key = switch (dice.between(0, 15)) {
            case 0, 1, 2, 3 -> "P.id = Q.id";
            case 4 -> dice.pick("P.a = Q.a", "P.tag = Q.id", "P.x = Q.y", "P.id + 1 = Q.id");
            case 5 -> "(P.b IS NOT DISTINCT FROM Q.a)";
            case 6 -> computed.replace("$", "P.b") + " = " + computed.replace("$", "Q.a");
            case 7, 8 -> {
                var terms = terms();
                var operator = dice.pick(" + ", " + ", " * ");
                yield chain(terms, operator) + " = " + chain(terms, operator).replace("P.", "Q.");
            }
            default -> "P.b = Q.a";
        };
        return bind(key, p, q);
    }

    /** A condition on two aliases that is no key. */
    String comparison(String p, String q) {
        var conditions = new Conditions(dice, database);
        return switch (dice.between(0, 4)) {
            case 0, 1 -> bind(conditions.band(), p, q);
            case 2, 3 -> bind(conditions.other(), p, q);
            default -> arithmetic(p) + dice.pick(" < ", " <= ", " <> ") + arithmetic(q);
        };
    }

    /** A value that may take the place of column x or y. It is never negative, so no product is -0.0. */
    String measure(String p, String q) {
        return bind(dice.pick("abs(P.x - Q.y)", "P.x + Q.y + P.tag", "P.tag + Q.y + P.x", "coalesce(P.y, Q.x)"), p, q);
    }

    /** Anything for the outermost select list. Spark evaluates the operand of a BETWEEN or a nullif in a projection of its own. */
    String output(String p, String q) {
        return switch (dice.between(0, 9)) {
            case 0 -> arithmetic(p);
            case 1 -> measure(p, q);
            case 2 -> bind("P.x - Q.y BETWEEN 0 AND " + dice.between(1, 9), p, q);
            case 3 -> bind("nullif(P.tag + Q.tag, %d)".formatted(dice.between(0, 9)), p, q);
            case 4 -> bind("CASE WHEN P.tag > 4 THEN P.a ELSE Q.b END", p, q);
            default -> column(p);
        };
    }

    /** An order in which only equal rows tie, so that a limit or a row number has one right answer. */
    String totalOrder(String alias) {
        var first = dice.chance(0.15) ? arithmetic(alias) : column(alias);
        return first + dice.pick("", " DESC") + ", " + columns(alias);
    }

    /** A table's columns and no others. */
    static String columns(String alias) {
        return Table.COLUMNS.stream().map(name -> alias + "." + name).collect(joining(", "));
    }

    static String bind(String expression, String p, String q) {
        return expression.replace("P.", p + ".").replace("Q.", q + ".");
    }

    private String arithmetic(String alias) {
        return bind(chain(terms(), dice.pick(" + ", " + ", " * ")), alias, alias);
    }

    private List<String> terms() {
        return dice.shuffled(List.of("P.x", "P.y", "(P.tag / 10)", dice.between(1, 9) + "e-1"))
                .subList(0, dice.between(2, 4));
    }

    /** The terms in some order and grouping. In floating point each of those may round differently. */
    private String chain(List<String> terms, String operator) {
        var groups = new ArrayList<>(dice.shuffled(terms));
        if (groups.size() > 2 && dice.chance(0.3)) {
            groups.add(Stream.of(groups.remove(0), groups.remove(0)).collect(joining(operator, "(", ")")));
        }
        return String.join(operator, groups);
    }
}
