package hypercube.spark.fuzz;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A block of inner joins, and what is asked of it.
 *
 * @param columns the select list: plain columns, then any aggregates
 * @param around the query that reads the block, where {@code $} stands for it; its first column is called o0
 */
record Query(Join join, List<String> columns, Form form, String around) implements Statement {
    static final String ALONE = "$";
    static final int LIMIT = 7;

    enum Form {
        LIST,
        DISTINCT,
        GROUPED,
        ORDERED,
        TOP,
        /** Any {@link #LIMIT} rows will do. */
        SOME
    }

    static Query draw(Dice dice, Database database) {
        return draw(dice, database, new Joins(dice, database).draw());
    }

    static Query draw(Dice dice, Database database, Join join) {
        var form = dice.chance(0.75) ? dice.pick(Form.LIST, Form.LIST, Form.GROUPED) : dice.pick(Form.values());
        var names = Table.COLUMNS.stream()
                .filter(name -> form == Form.LIST || form == Form.SOME || database.isExact(name))
                .toList();
        var terms = Table.COLUMNS.stream()
                .filter(name -> name.equals("id") || database.isSummable(name))
                .toList();
        var columns = new ArrayList<String>();
        for (int i = form == Form.GROUPED ? dice.between(0, 2) : dice.between(1, 6); i > 0; i--) {
            columns.add(dice.pick(join.atoms()).alias() + "." + dice.pick(names));
        }
        for (int i = form == Form.GROUPED ? dice.between(1, 3) : 0; i > 0; i--) {
            var atom = dice.pick(join.atoms()).alias();
            var aggregate = dice.pick(
                    "count(*)",
                    "count(*)",
                    "sum(#." + dice.pick(terms) + ")",
                    "sum(#." + dice.pick(terms) + ")",
                    "sum(#.tag * t0.id)",
                    "count($)",
                    "min($)",
                    "max($)",
                    "count(DISTINCT $)");
            columns.add(aggregate.replace("$", "#." + dice.pick(names)).replace("#", atom));
        }
        if (form != Form.LIST || dice.chance(0.8)) return new Query(join, columns, form, ALONE);
        columns.add(0, dice.pick(join.atoms()).alias() + ".id");
        return new Query(join, columns, form, around(dice).replace("#", new Joins(dice, database).table()));
    }

    /** Looks one of the join's own keys up in a table, as a single cell can do in its task. */
    static Query drawLookup(Dice dice, Database database, Join join) {
        var atom = dice.pick(join.atoms()).alias();
        var columns = List.of(atom + "." + dice.pick("a", "b"), atom + ".id", "t0.tag");
        var match = "o.%s %s j.o0 AND %s"
                .formatted(
                        dice.pick("a", "b"),
                        dice.pick("=", "=", "<=>"),
                        dice.pick("TRUE", "o.tag > 3", "o.tag > j.o2", "o.id % 5 = 1"))
                .replace("<=>", "IS NOT DISTINCT FROM");
        var around = dice.pick(
                "SELECT j.*, o.id FROM ($) j LEFT JOIN # o ON " + match,
                "SELECT * FROM ($) j SEMI JOIN # o ON " + match,
                "SELECT * FROM ($) j ANTI JOIN # o ON " + match,
                "SELECT * FROM ($) j WHERE o2 = 1 OR EXISTS (SELECT 1 FROM # o WHERE " + match + ")");
        return new Query(join, columns, Form.LIST, around.replace("#", new Joins(dice, database).table()));
    }

    private static String around(Dice dice) {
        var kind = dice.pick("LEFT", "RIGHT", "FULL");
        var negated = dice.pick("", "NOT ");
        return dice.pick(
                "SELECT j.*, o.tag FROM ($) j " + kind + " JOIN # o ON o.id = j.o0 AND o.tag > 3",
                "SELECT j.*, o.tag FROM # o " + kind + " JOIN ($) j ON o.id = j.o0 + 1",
                "SELECT * FROM ($) j " + dice.pick("SEMI", "ANTI") + " JOIN # o ON o.id = j.o0 AND o.tag > 3",
                "SELECT o.id FROM # o WHERE " + negated + "EXISTS (SELECT 1 FROM ($) j WHERE j.o0 = o.id)",
                "SELECT o.id FROM # o WHERE o.tag " + negated + "IN (SELECT o0 FROM ($) j)",
                "SELECT o.id FROM # o WHERE o.tag = 1 OR o.id IN (SELECT o0 FROM ($) j)",
                "SELECT o.id FROM # o WHERE o.id < (SELECT count(*) FROM ($) j)",
                "WITH j AS ($) SELECT * FROM j UNION ALL SELECT * FROM j WHERE o0 % 2 = 0");
    }

    @Override
    public String sql() {
        return form == Form.SOME || form == Form.TOP ? unlimitedSql() + " LIMIT " + LIMIT : unlimitedSql();
    }

    /** The query whose answer holds every row that this one may give. */
    String unlimitedSql() {
        var list = IntStream.range(0, columns.size())
                .mapToObj(i -> columns.get(i) + " AS o" + i)
                .collect(joining(", "));
        var ending = switch (form) {
            case GROUPED -> "\nGROUP BY ALL";
            case ORDERED, TOP -> "\nORDER BY ALL";
            default -> "";
        };
        return around.replace(
                "$", (form == Form.DISTINCT ? "SELECT DISTINCT " : "SELECT ") + list + "\n" + join.sql() + ending);
    }

    /** Spark pushes a LIMIT into the sides of a bare product, and a semi or anti join into a block. Either ends a block early. */
    int mostRounds() {
        return join.rounds()
                + (form == Form.SOME && join.isProduct() ? join.atoms().size() - 1 : 0)
                + (around.matches(".*(SEMI|ANTI).*") ? 1 : 0);
    }

    /** Only an outer, semi or anti join around the block may be left to Spark. */
    boolean mayLeaveToSpark(String fallback) {
        return around.matches(".*(JOIN|EXISTS| IN ).*") && fallback.matches("(?s)(LEFT|RIGHT|FULL|EXISTENCE) .*");
    }

    Query withJoin(Join join) {
        return new Query(join, columns, form, around);
    }

    Query withColumns(List<String> columns) {
        return new Query(join, columns, form, around);
    }
}
