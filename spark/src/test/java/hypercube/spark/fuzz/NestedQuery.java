package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Syntax.optional;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * A query in which blocks of inner joins lie in, under and beside SQL's other constructs, and the action that runs it.
 * Its tables have only types that mean the same to Spark and to DuckDB.
 */
record NestedQuery(Syntax syntax, Form form, Action action) implements Statement {
    enum Form {
        /** One multiset is right. */
        UNORDERED,
        /** One list is right. */
        ORDERED,
        /**
         * A subquery's LIMIT may cut through ties, so several multisets are right. The subquery picks ids, and the first
         * column of each row of the answer is the id that the row is there for.
         */
        TIED
    }

    private static final int DEPTH = 2;

    /** Where DuckDB's text can be told how to break the ties. */
    private static final String TIES = "/* ties */";

    static NestedQuery draw(Dice dice, Database database, boolean renames, Predicate<Syntax> worthwhile) {
        var relations = new Relations(dice, database, renames, worthwhile, DEPTH);
        if (dice.chance(0.12)) return new NestedQuery(tied(relations), Form.TIED, Action.COLLECT);
        var select = switch (dice.between(0, 9)) {
            case 0, 1 -> stars(relations);
            case 2, 3 -> {
                var from = FromClause.draw(relations, relations::any, "t");
                yield select(relations, from::anyAlias, from.syntax());
            }
            case 4 -> select(relations, () -> "t", Syntax.of("FROM $ t", relations.topN(relations.joined(0))));
            default -> select(relations, () -> "t", Syntax.of("FROM $ t", relations.joined(dice.pick(1, 1, 1, 2))));
        };
        if (dice.chance(0.85)) return new NestedQuery(select, Form.UNORDERED, Action.draw(dice));
        var limit = dice.chance(0.6) ? optional(" LIMIT " + dice.magnitude(1, 30)) : Syntax.NOTHING;
        var action = dice.pick(Action.COLLECT, Action.COLLECT, Action.ITERATE, Action.TAKE);
        return new NestedQuery(Syntax.of("$\nORDER BY ALL$", select, limit), Form.ORDERED, action);
    }

    @Override
    public String sql() {
        return syntax.spark();
    }

    @Override
    public Map<String, String> views() {
        return syntax.views();
    }

    NestedQuery withSyntax(Syntax syntax) {
        return new NestedQuery(syntax, form, action);
    }

    /** For DuckDB, a tied query without the LIMIT. It gives each row that some right answer could have. */
    String withoutCut() {
        return syntax.duckDb().replaceAll("/\\* ties \\*/ id LIMIT \\d+", "id");
    }

    /** For DuckDB, the query with keys that raise errors as Spark's do. Otherwise they give it NULL. */
    String withStrictKeys() {
        return syntax.duckDb()
                .replace("TRY_CAST(", "CAST(")
                .replaceAll("20 % nullif\\((\\w+\\.tag), 0\\)", "20 % if($1 = 0, error('remainder by zero'), $1)");
    }

    /** For DuckDB, the tied query in which ties go to the ids that are wanted, and otherwise not to those to avoid. */
    String breakingTies(Collection<String> wanted, Collection<String> avoided) {
        return syntax.duckDb().replace(TIES, isAmong(wanted) + " DESC, " + isAmong(avoided) + ",");
    }

    private static String isAmong(Collection<String> ids) {
        return "coalesce(list_contains([%s]::BIGINT[], id), FALSE)".formatted(String.join(", ", ids));
    }

    private static Syntax stars(Relations relations) {
        var dice = relations.dice();
        var from = FromClause.draw(relations, relations::any, "t");
        var select = Syntax.of("SELECT * $", from.syntax());
        if (dice.chance(0.7)) return select;
        var filter = optional(" AND " + relations.expressions().filter(from.anyAlias()));
        return Syntax.of(
                "$$", select, optional("\n$ $$", dice.pick("UNION ALL", "UNION ALL", "EXCEPT"), select, filter));
    }

    /** Columns mostly have no alias, and may be there twice. */
    private static Syntax select(Relations relations, Supplier<String> aliases, Syntax from) {
        var dice = relations.dice();
        var expressions = relations.expressions();
        boolean grouped = dice.chance(0.2);
        var list = new ArrayList<>(List.of(Syntax.of(expressions.output(aliases.get(), aliases.get()))));
        for (int more = dice.between(grouped ? 1 : 0, 4); more > 0; more--) {
            var alias = aliases.get();
            var column = expressions.column(alias);
            list.add(optional(", "
                    + (grouped
                            ? dice.pick("count(*)", "sum(" + alias + ".tag)", "max(" + column + ")", column)
                            : dice.chance(0.15) ? alias + ".*" : expressions.output(alias, aliases.get()))));
        }
        var distinct = !grouped && dice.chance(0.1) ? optional("DISTINCT ") : Syntax.NOTHING;
        return Syntax.of("SELECT $$\n$$", distinct, Syntax.concat(list), from, grouped ? "\nGROUP BY ALL" : "");
    }

    /** DuckDB is asked for a scalar subquery's one id as for a list, so that the LIMIT can be taken away. */
    private static Syntax tied(Relations relations) {
        var dice = relations.dice();
        var from = FromClause.draw(relations, relations.inner()::any, "t");
        var id = from.anyAlias() + ".id";
        var column = relations.expressions().column(from.anyAlias());
        var joined = Syntax.of("SELECT $, $ AS v $", id, column, from.syntax());
        if (relations.renames() && dice.chance(0.5)) return tiedAboveAUnion(relations, joined);
        var some = firstThroughTies(relations, dice.magnitude(2, 12));
        var rows = switch (dice.between(0, 5)) {
            case 0, 1 -> Syntax.of("$ AND $ IN (SELECT id FROM ($) u)", joined, id, some);
            case 2 -> Syntax.of("$ AND EXISTS (SELECT 1 FROM ($) u WHERE u.id = $)", joined, some, id);
            case 3 ->
                Syntax.of(
                        "WITH w AS ($)\nSELECT j.* FROM ($) j JOIN w p ON p.id = j.id JOIN w q ON q.id = j.id$",
                        some,
                        joined,
                        optional(" AND q.id + j.id >= 0"));
            default ->
                Syntax.inDialects(
                        "$ AND $ = (SELECT id FROM ($) u)",
                        "$ AND $ IN (SELECT id FROM ($) u)",
                        joined,
                        id,
                        firstThroughTies(relations, 1));
        };
        return dice.chance(0.5) ? rows : Syntax.of("SELECT id, count(*), max(v) FROM ($) g GROUP BY id", rows);
    }

    /** Spark copies the subquery into each branch, and both must have the same ids. */
    private static Syntax tiedAboveAUnion(Relations relations, Syntax joined) {
        var dice = relations.dice();
        int count = dice.chance(0.3) ? 1 : dice.magnitude(2, 12);
        var some = Syntax.inDialects(
                count == 1
                        ? "SELECT max_by(id, coalesce(tag, -1)) AS id FROM $ u HAVING $ > 0"
                        : "SELECT id FROM (SELECT id, row_number() OVER (ORDER BY tag DESC) AS n FROM $ u) u WHERE n <= $",
                "SELECT id FROM $ u ORDER BY tag DESC, " + TIES + " id LIMIT $",
                relations.table().spark(),
                count);
        return Syntax.of(
                "SELECT * FROM ($\nUNION ALL $ AND $) j WHERE j.id IN ($)",
                joined,
                joined,
                relations.expressions().filter("t0"),
                some);
    }

    /** Some ids, each once, with their tags. */
    private static Syntax firstThroughTies(Relations relations, int rows) {
        var unique = relations.dice().chance(0.6)
                ? Syntax.of(relations.table().spark())
                : Syntax.of("(SELECT t.id, count(*) AS tag FROM $ t GROUP BY t.id)", relations.any());
        var order = relations.dice().pick("tag DESC", "tag", "tag % 2", "");
        return Syntax.inDialects(
                "SELECT id, tag FROM $ u " + (order.isEmpty() ? "" : "ORDER BY " + order + " ") + "LIMIT $",
                "SELECT id, tag FROM $ u ORDER BY " + (order.isEmpty() ? "" : order + ", ") + TIES + " id LIMIT $",
                unique,
                rows);
    }
}
