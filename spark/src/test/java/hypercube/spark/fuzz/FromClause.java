package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Expressions.bind;
import static hypercube.spark.fuzz.Syntax.optional;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** The joins of a {@link NestedQuery}, from FROM to the end of WHERE. The first join is always an inner one. */
final class FromClause {
    private final Relations relations;
    private final Dice dice;
    private final Expressions expressions;
    private final Supplier<Syntax> inputs;
    private final String prefix;
    private final List<String> aliases = new ArrayList<>();
    private final List<Syntax> parts = new ArrayList<>();

    private FromClause(Relations relations, Supplier<Syntax> inputs, String prefix) {
        this.relations = relations;
        this.dice = relations.dice();
        this.expressions = relations.expressions();
        this.inputs = inputs;
        this.prefix = prefix;
    }

    /** @param prefix the aliases are this and a number, from 0 */
    static FromClause draw(Relations relations, Supplier<Syntax> inputs, String prefix) {
        var from = new FromClause(relations, inputs, prefix);
        from.draw();
        return from;
    }

    /** It ends in a WHERE, so more conditions may follow, each after an AND. */
    Syntax syntax() {
        return Syntax.concat(parts);
    }

    String anyAlias() {
        return dice.pick(aliases);
    }

    private void draw() {
        var first = inputs.get();
        aliases.add(prefix + 0);
        parts.add(Syntax.of("FROM $ $", first, prefix + 0));
        for (int joins = dice.pick(1, 1, 1, 1, 2, 2, 3); joins > 0; joins--) {
            var alias = prefix + aliases.size();
            var earlier = dice.chance(0.7) ? aliases.get(aliases.size() - 1) : anyAlias();
            var input = dice.chance(0.3) ? first : inputs.get();
            var join = join(input, alias, earlier);
            parts.add(aliases.size() == 1 ? join : optional("$", join));
            aliases.add(alias);
        }
        parts.add(Syntax.of("\nWHERE TRUE"));
        while (dice.chance(0.3)) parts.add(optional(" AND $", expressions.filter(anyAlias())));
        if (mayNest(0.15)) parts.add(optional(" AND $", new Subqueries(relations).condition(anyAlias())));
    }

    private Syntax join(Syntax input, String alias, String earlier) {
        if (aliases.size() > 1 && dice.chance(0.15)) {
            var kind = dice.pick("LEFT", "LEFT", "RIGHT", "FULL");
            return Syntax.of("\n$ JOIN $ $ ON $", kind, input, alias, expressions.key(earlier, alias));
        }
        if (mayNest(0.08)) {
            var lateral = new Subqueries(relations).lateral(earlier);
            return Syntax.of("\n$ LATERAL $ $ ON TRUE", dice.pick("JOIN", "LEFT JOIN"), lateral, alias);
        }
        if (dice.chance(0.05)) return guardedJoin(input, alias, earlier);
        var on = new ArrayList<>(List.of(Syntax.of(expressions.key(earlier, alias))));
        if (aliases.size() > 1 && dice.chance(0.25)) on.add(optional(bind(" AND P.b = Q.a", alias, prefix + 0)));
        while (dice.chance(0.25)) on.add(optional(" AND $", expressions.comparison(anyAlias(), alias)));
        if (mayNest(0.1)) on.add(optional(" AND $", new Subqueries(relations).joinCondition(earlier, alias)));
        return Syntax.of("\nJOIN $ $ ON $", input, alias, Syntax.concat(on));
    }

    /**
     * A join whose condition raises an error on some rows of the earlier input, which another join or a filter removes
     * first. DuckDB's order of evaluation is its own, so it is asked for NULL in place of the error.
     */
    private Syntax guardedJoin(Syntax input, String alias, String earlier) {
        boolean casts = dice.chance(0.5);
        var failing = casts
                ? Syntax.inDialects("CAST($.c AS BIGINT)", "TRY_CAST($.c AS BIGINT)", earlier)
                : Syntax.inDialects("(20 % $.tag)", "(20 % nullif($.tag, 0))", earlier);
        var safe = casts ? "P.c NOT LIKE 'n%'" : "P.tag <> 0";
        var guard = alias + "k";
        var key = expressions.key(earlier, alias);
        var use = dice.pick(
                Syntax.of("$.id = $", alias, failing),
                Syntax.of("$.id = $", alias, failing),
                Syntax.of("$ AND $.tag >= $", key, alias, failing));
        if (dice.chance(0.3)) {
            return Syntax.of("\nJOIN $ $ ON $ AND $", input, alias, bind(safe, earlier, earlier), use);
        }
        return Syntax.of(
                "\nJOIN $ $ ON $ AND $\nJOIN $ $ ON $",
                relations.table(),
                guard,
                bind(casts ? "P.tag = Q.tag" : "P.c = Q.c", guard, earlier),
                bind(safe, guard, guard),
                input,
                alias,
                use);
    }

    private boolean mayNest(double probability) {
        return relations.depth() > 0 && dice.chance(probability);
    }
}
