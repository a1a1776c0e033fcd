package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Expressions.bind;
import static hypercube.spark.fuzz.Syntax.optional;

/** Draws the subqueries of a {@link NestedQuery} that stand in an expression or may refer to an outer alias. */
record Subqueries(Relations relations) {
    Syntax condition(String outer) {
        var dice = relations.dice();
        var not = dice.pick("", "", "NOT ");
        var condition = switch (dice.between(0, 5)) {
            case 0 -> Syntax.of("$EXISTS (SELECT 1 $$)", not, from(), correlation(outer));
            case 1 -> Syntax.of("$.a $IN (SELECT u0.b $$)", outer, not, from(), maybeCorrelation(outer));
            case 2 -> Syntax.of("$.id $IN ($)", outer, not, first("id", dice.magnitude(1, 20), Syntax.NOTHING));
            case 3 -> Syntax.of("$.id $ ($)", outer, dice.pick("=", "<="), first("id", 1, Syntax.NOTHING));
            default -> Syntax.of("$.tag $ $", outer, dice.pick("<", ">=", "<>"), value(outer));
        };
        return dice.chance(0.15) ? Syntax.of("($.tag = 1 OR $)", outer, condition) : condition;
    }

    /** A condition on two aliases with a scalar subquery, which keeps Spark from moving it into either input. */
    Syntax joinCondition(String p, String q) {
        var comparison = relations.dice().pick("P.tag + Q.tag >= $", "P.id <> Q.id + $", "Q.tag <= P.tag + $");
        return Syntax.of(bind(comparison, p, q), number(Syntax.NOTHING));
    }

    /** A small number, which may depend on the outer row. */
    Syntax value(String outer) {
        return number(maybeCorrelation(outer));
    }

    /** A relation that depends on the outer row. */
    Syntax lateral(String outer) {
        var dice = relations.dice();
        var rest = Syntax.of(
                "$$", relations.renames() && dice.chance(0.6) ? firstRows(outer) : from(), correlation(outer));
        return switch (dice.between(0, 3)) {
            case 0 ->
                Syntax.of(
                        "(SELECT $ $ ORDER BY $ LIMIT $)",
                        Expressions.columns("u0"),
                        rest,
                        relations.expressions().totalOrder("u0"),
                        dice.between(1, 3));
            case 1 ->
                Syntax.of(
                        "(SELECT min(u0.id) AS id, min(u0.a) AS a, max(u0.b) AS b, min(u0.c) AS c, max(u0.x) AS x,"
                                + " min(u0.y) AS y, count(*) % 10 AS tag $)",
                        rest);
            default -> Syntax.of("(SELECT $ $)", dice.pick("u0.*", Expressions.columns("u0")), rest);
        };
    }

    /** As {@link #from}, for the first rows that meet a condition on the outer row. */
    private Syntax firstRows(String outer) {
        return Syntax.of(
                "FROM (SELECT $ $$ ORDER BY $ LIMIT $) u0 WHERE TRUE",
                Expressions.columns("u0"),
                from(),
                correlation(outer),
                relations.expressions().totalOrder("u0"),
                relations.dice().between(2, 6));
    }

    private Syntax number(Syntax correlation) {
        var dice = relations.dice();
        if (dice.chance(0.4)) return Syntax.of("($)", first("tag", 1, correlation));
        var aggregate = dice.pick("min(u0.tag)", "max(u0.tag) - 4", "count(*) % 7", "sum(u0.tag) % 7");
        return Syntax.of("(SELECT $ $$)", aggregate, from(), correlation);
    }

    /** The column's first values, in an order whose ties make no difference. */
    private Syntax first(String column, int rows, Syntax correlation) {
        var order = relations.expressions().column("u0") + relations.dice().pick("", " DESC");
        return Syntax.of("SELECT u0.$ $$ ORDER BY $, u0.$ LIMIT $", column, from(), correlation, order, column, rows);
    }

    /** One input or a block. It has the alias u0, and ends in a WHERE. */
    private Syntax from() {
        var inner = relations.inner();
        var flat = new Relations(inner.dice(), inner.database(), inner.renames(), inner.worthwhile(), 0);
        return relations.dice().chance(0.5)
                ? Syntax.of("FROM $ u0 WHERE TRUE", inner.any())
                : FromClause.draw(flat, inner::any, "u").syntax();
    }

    private Syntax maybeCorrelation(String outer) {
        return relations.dice().chance(0.5) ? correlation(outer) : Syntax.NOTHING;
    }

    private Syntax correlation(String outer) {
        var condition = relations
                .dice()
                .pick("Q.a = P.b", "Q.id = P.id", "Q.tag = P.tag + 1", "Q.x < P.x", "Q.a = P.a AND Q.id <> P.id");
        return optional(" AND " + bind(condition, outer, "u0"));
    }
}
