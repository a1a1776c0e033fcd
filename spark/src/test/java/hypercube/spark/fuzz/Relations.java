package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Expressions.columns;
import static hypercube.spark.fuzz.Syntax.optional;
import static hypercube.spark.fuzz.Syntax.subquery;

import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Draws relations for a {@link NestedQuery}. Each has a table's columns, and perhaps others or some of them twice, so
 * any construct can be the input of any other. Each has one right answer.
 *
 * @param renames whether {@link Renamings} are drawn too
 * @param worthwhile whether a relation has neither too many rows nor, as a rule, none
 * @param depth how many constructs may still be nested
 */
record Relations(Dice dice, Database database, boolean renames, Predicate<Syntax> worthwhile, int depth) {
    private static final int MOST_DRAWS = 20;

    Syntax table() {
        return Syntax.table(dice.pick(database.tables()).name());
    }

    /** Most often a table, which keeps queries cheap. */
    Syntax any() {
        if (renames && dice.chance(0.2)) return new Renamings(this).underTwoNames(table());
        if (depth <= 0 || dice.chance(0.65)) return table();
        var inner = inner();
        return steered(() -> dice.chance(0.2) ? inner.block(inner::any) : inner.over(inner.any()));
    }

    /** A block, under up to so many other constructs. */
    Syntax joined(int constructs) {
        return steered(() -> constructs == 0 ? block(this::any) : over(joined(constructs - 1)));
    }

    Relations inner() {
        return new Relations(dice, database, renames, worthwhile, depth - 1);
    }

    Expressions expressions() {
        return new Expressions(dice, database);
    }

    Syntax block(Supplier<Syntax> inputs) {
        var from = FromClause.draw(this, inputs, "t");
        return subquery("SELECT $\n$", selectList(from::anyAlias), from.syntax());
    }

    private Syntax over(Syntax input) {
        if (renames && dice.chance(0.6)) return new Renamings(this).over(input);
        return switch (dice.between(0, 14)) {
            case 0, 1, 2 -> subquery("SELECT $ FROM $ t$", selectList(() -> "t"), input, filter());
            case 3 -> subquery("SELECT * FROM $ t WHERE $", input, new Subqueries(this).condition("t"));
            case 4, 5 -> setOperation(input, dice.chance(0.5) ? input : any());
            case 6 -> grouped(input);
            case 7, 8 -> windowed(input);
            case 9, 10, 11 -> topN(input);
            case 12, 13 -> usedTwice(input);
            default ->
                subquery(
                        "SELECT * FROM $ t $ JOIN $ u ON $",
                        input,
                        dice.pick("SEMI", "ANTI"),
                        any(),
                        expressions().key("t", "u"));
        };
    }

    /** Columns c and tag come from one alias, since {@link FromClause} guards a failure on the one by the other. */
    Syntax selectList(Supplier<String> aliases) {
        var expressions = expressions();
        var p = aliases.get();
        var q = aliases.get();
        return switch (dice.between(0, 7)) {
            case 0 -> Syntax.of(p + ".*");
            case 1, 2 -> Syntax.of("$$.*", optional(expressions.column(p) + ", "), p);
            case 3 -> Syntax.of("$.*$$", p, optional(", " + expressions.column(p)), extra(q));
            default ->
                Syntax.of(
                        "$.id, $, $.c, $, $.y, $.tag",
                        aliases.get(),
                        Expressions.bind(dice.pick("P.a, Q.b", "Q.b AS a, P.a AS b"), p, q),
                        p,
                        dice.chance(0.6) ? p + ".x" : expressions.measure(p, q) + " AS x",
                        q,
                        p);
        };
    }

    Syntax topN(Syntax input) {
        boolean star = dice.chance(0.2);
        return subquery(
                "SELECT $ FROM $ t ORDER BY $ LIMIT $$",
                star ? "*" : columns("t"),
                input,
                star ? "ALL" : expressions().totalOrder("t"),
                dice.magnitude(2, 40),
                dice.chance(0.15) ? optional(" OFFSET " + dice.between(1, 3)) : Syntax.NOTHING);
    }

    Syntax setOperation(Syntax left, Syntax right) {
        var operator =
                dice.pick("UNION ALL", "UNION ALL", "UNION", "INTERSECT", "INTERSECT ALL", "EXCEPT", "EXCEPT ALL");
        var side = "SELECT " + columns("t") + " FROM $ t$";
        return subquery(side + "\n" + operator + " " + side, left, filter(), right, filter());
    }

    private Syntax grouped(Syntax input) {
        if (dice.chance(0.3)) return subquery("SELECT DISTINCT $ FROM $ t", columns("t"), input);
        return subquery(
                "SELECT min(t.id) AS id, t.a, t.b, max(t.c) AS c, max(t.x) AS x, min(t.y) AS y, $ % 10 AS tag"
                        + " FROM $ t GROUP BY $",
                dice.pick("count(*)", "sum(t.tag)", "count(DISTINCT t.tag)"),
                input,
                dice.pick("t.a, t.b", "t.a, t.b", "GROUPING SETS ((t.a, t.b), (t.a))"));
    }

    /** The window's value is kept as column tag, or picks each group's first rows. */
    private Syntax windowed(Syntax input) {
        var group = dice.chance(0.8) ? "PARTITION BY " + expressions().column("t") + " " : "";
        var total = group + "ORDER BY " + expressions().totalOrder("t");
        var tied = group + "ORDER BY " + expressions().column("t");
        var window = dice.pick(
                "row_number() OVER (" + total + ")",
                "row_number() OVER (" + total + ")",
                "rank() OVER (" + tied + ")",
                "dense_rank() OVER (" + tied + ")",
                "sum(t.tag) OVER (" + tied + ")",
                "lag(t.tag) OVER (" + total + ")",
                "count(*) OVER (" + total + " ROWS BETWEEN 2 PRECEDING AND 1 FOLLOWING)");
        if (dice.chance(0.5)) {
            return subquery("SELECT t.id, t.a, t.b, t.c, t.x, t.y, $ % 10 AS tag FROM $ t", window, input);
        }
        return subquery(
                "SELECT * FROM (SELECT $, $ AS place FROM $ t) t WHERE t.place <= $",
                columns("t"),
                window,
                input,
                dice.between(1, 4));
    }

    private Syntax usedTwice(Syntax input) {
        var name = Syntax.table("w" + depth);
        var body = switch (dice.between(0, 3)) {
            case 0 -> setOperation(name, name);
            case 1 -> subquery("SELECT * FROM $ t WHERE t.x >= (SELECT min(u.y) FROM $ u)", name, name);
            default -> inner().block(() -> dice.chance(0.85) ? name : table());
        };
        return subquery(
                "WITH $ AS (SELECT $ FROM $ t)\nSELECT * FROM $ t",
                name.spark(),
                dice.pick("*", columns("t")),
                input,
                body);
    }

    private Syntax filter() {
        return dice.chance(0.5) ? optional(" WHERE " + expressions().filter("t")) : Syntax.NOTHING;
    }

    private Syntax extra(String alias) {
        return optional(
                ", $ AS extra", dice.chance(0.7) ? expressions().column(alias) : new Subqueries(this).value(alias));
    }

    private Syntax steered(Supplier<Syntax> draw) {
        return Stream.generate(draw)
                .limit(MOST_DRAWS)
                .filter(worthwhile)
                .findFirst()
                .orElseGet(this::table);
    }
}
