package hypercube.gateway.equivalence;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;

/** Draws one case's SQL, with features nested in each other, and collects what must be defined before it runs. */
final class TwinGrammar {
    final List<String> definitions = new ArrayList<>();

    /** The query behind each temporary view, in the order in which they depend on each other. */
    final Map<String, String> dataFrames = new LinkedHashMap<>();

    final Set<String> features = new TreeSet<>();

    private final RandomGenerator random;
    private final String prefix;
    private final List<Twin> fixedRelations;
    private int names;

    /** @param fixedRelations older versions and stored results, whose rows do not depend on the version that is read */
    TwinGrammar(RandomGenerator random, String prefix, List<Twin> fixedRelations) {
        this.random = random;
        this.prefix = prefix;
        this.fixedRelations = fixedRelations;
    }

    /** A query with the columns k, n and x. */
    Twin relation(Scope scope, int depth) {
        if (depth == 0) {
            return leaf(scope);
        }
        return switch (random.nextInt(scope.onlyGrows() ? 9 : 14)) {
            case 0 -> filtered(scope, depth);
            case 1, 2, 3 -> joined(scope, depth);
            case 4 -> Twin.of("(%s) UNION ALL (%s)", relation(scope, depth - 1), leaf(scope));
            case 5 -> view(scope, depth);
            case 6, 7 -> tableFunction(scope, depth);
            case 8 -> readTwice(scope, depth);
            case 9 -> dataFrame(scope, depth);
            case 10 -> grouped(scope, depth);
            default -> correlated(scope, depth);
        };
    }

    Twin condition(Scope scope, int depth) {
        return switch (random.nextInt(depth == 0 ? 4 : 7)) {
            case 0 -> Twin.of("%s %s %s", whole(scope, depth), pick(List.of("<", "<>", ">=")), whole(scope, 0));
            case 1 -> Twin.of("%s %s %s", amount(scope), pick(List.of("<", "<>", ">=")), amount(scope));
            case 2 -> between(Twin.of("%s - %s", amount(scope), amount(scope)), "-0.025", "0.05");
            case 3 -> between(Twin.of("%s - %s", whole(scope, depth), whole(scope, 0)), -12, 9);
            case 4 -> Twin.of("(%s OR %s)", condition(scope, depth - 1), condition(scope, depth - 1));
            case 5 -> Twin.of("NOT (%s)", condition(scope, depth - 1));
            default -> {
                Call call = call(scope, depth - 1);
                yield define(call, "", condition(call.body(), depth - 1));
            }
        };
    }

    Twin whole(Scope scope, int depth) {
        return switch (random.nextInt(depth == 0 ? 1 : 5)) {
            case 0, 1 -> scope.wholes().isEmpty() || chance(6) ? Twin.same(random.nextInt(30)) : pick(scope.wholes());
            case 2 -> Twin.of("(%s + %s) %% 30", whole(scope, depth - 1), whole(scope, 0));
            case 3 -> {
                features.add("nullif");
                yield Twin.differing(
                        "nullif(%s + %s, %s)",
                        "(CASE WHEN %s + %s = %s THEN NULL ELSE %1$s + %2$s END)",
                        whole(scope, depth - 1),
                        whole(scope, 0),
                        whole(scope, 0));
            }
            default -> {
                Call call = call(scope, depth - 1);
                yield define(call, "", whole(call.body(), depth - 1));
            }
        };
    }

    private Twin amount(Scope scope) {
        return scope.amounts().isEmpty() || chance(5)
                ? Twin.same(BigDecimal.valueOf(5L * random.nextInt(20), 3))
                : pick(scope.amounts());
    }

    private Twin between(Twin value, Object low, Object high) {
        features.add("BETWEEN");
        return Twin.differing("%s BETWEEN %s AND %s", "(%s >= %s AND %1$s <= %3$s)", value, low, high);
    }

    private Twin leaf(Scope scope) {
        if (scope.onlyGrows() || fixedRelations.isEmpty() || chance(2)) {
            return Twin.differing(
                    "SELECT k, n, x FROM %s", "SELECT k, n, x FROM %s_" + TwinStores.READ, pick(TwinStores.TABLES));
        }
        Twin fixed = pick(fixedRelations);
        List.of("VERSION AS OF", "results", "result_changes").stream()
                .filter(fixed.ours()::contains)
                .forEach(features::add);
        return fixed;
    }

    private Twin filtered(Scope scope, int depth) {
        String row = name("r");
        Scope inside = scope.withRow(row);
        return Twin.of(
                "SELECT %1$s.k, %2$s AS n, %1$s.x FROM (%3$s) %1$s WHERE %4$s",
                row, whole(inside, 2), relation(scope, depth - 1), condition(inside, 2));
    }

    private Twin joined(Scope scope, int depth) {
        return join(scope, relation(scope, depth - 1), relation(scope, random.nextInt(depth)));
    }

    private Twin join(Scope scope, Twin left, Twin right) {
        String first = name("r");
        String second = name("r");
        String kind = scope.onlyGrows() ? "" : pick(List.of("", "", "", "LEFT", "LEFT", "FULL"));
        return Twin.of(
                "SELECT %1$s.k, %2$s.n, %2$s.x FROM (%3$s) %1$s %4$s JOIN (%5$s) %2$s ON %2$s.k = %1$s.n AND %6$s",
                first, second, left, kind, right, condition(scope.withRow(first).withRow(second), 1));
    }

    private Twin readTwice(Scope scope, int depth) {
        features.add("WITH");
        String name = name("w");
        Twin body = relation(scope, depth - 1);
        Twin reference = new Twin("SELECT * FROM " + name, body.plain());
        return Twin.differing("WITH %s AS (%s) %s", "%3$s", name, body, join(scope, reference, reference));
    }

    private Twin grouped(Scope scope, int depth) {
        return Twin.of(
                "SELECT k, count(n) AS n, max(x) AS x FROM (%s) %s GROUP BY k", relation(scope, depth - 1), name("r"));
    }

    /** The subquery reads the outer row in its filter, and in the condition of a join, which may be an outer one. */
    private Twin correlated(Scope scope, int depth) {
        features.add("correlation");
        String outer = name("r");
        String first = name("r");
        String second = name("r");
        Scope inside = scope.withRow(outer).withRow(first);
        Twin from = chance(3)
                ? Twin.of("(%s) %s", relation(scope, depth - 1), first)
                : partners(scope, first, second, condition(scope.withRow(outer).withRow(second), 1));
        Twin rows = Twin.of("FROM %s WHERE %s.k = %s.n AND %s", from, first, outer, condition(inside, 1));
        return Twin.of(
                pick(List.of(
                        "SELECT %1$s.* FROM (%2$s) %1$s WHERE EXISTS (SELECT 1 %3$s)",
                        "SELECT %1$s.* FROM (%2$s) %1$s WHERE NOT EXISTS (SELECT 1 %3$s)",
                        "SELECT %1$s.k, (SELECT count(*) %3$s) AS n, %1$s.x FROM (%2$s) %1$s")),
                outer,
                relation(scope, depth - 1),
                rows);
    }

    /** DuckDB has no correlated outer join, so its form adds the rows without a partner by itself. */
    private Twin partners(Scope scope, String first, String second, Twin condition) {
        Object[] parts = {
            leaf(scope), first, leaf(scope), second, Twin.of("%s.k = %s.n AND %s", second, first, condition)
        };
        return chance(3)
                ? Twin.of("(%s) %s JOIN (%s) %s ON %s", parts)
                : Twin.differing("(%s) %s LEFT JOIN (%s) %s ON %s", """
                        (SELECT %2$s.* FROM (%1$s) %2$s JOIN (%3$s) %4$s ON %5$s UNION ALL
                         SELECT * FROM (%1$s) %2$s WHERE NOT EXISTS (FROM (%3$s) %4$s WHERE %5$s)) %2$s""", parts);
    }

    private Twin view(Scope scope, int depth) {
        features.add("view");
        Twin body = relation(scope.stored(), depth - 1);
        String name = name(prefix + "v");
        definitions.add("CREATE VIEW %s AS %s".formatted(name, body.ours()));
        return new Twin("SELECT * FROM " + name, body.plain());
    }

    private Twin dataFrame(Scope scope, int depth) {
        if (scope.isStored()) {
            return view(scope, depth);
        }
        features.add("DataFrame");
        Twin body = relation(scope.withoutValues(), depth - 1);
        String name = name(prefix + "d");
        dataFrames.put(name, body.ours());
        return new Twin("SELECT * FROM " + name, body.plain());
    }

    private Twin tableFunction(Scope scope, int depth) {
        features.add("table function");
        Call call = call(scope, 0);
        Twin body = Twin.of(
                "SELECT * FROM (%s) %s WHERE %2$s.x IS DISTINCT FROM %s",
                relation(call.body(), depth - 1),
                name("r"),
                call.body().amounts().get(0));
        return new Twin("SELECT * FROM " + define(call, "RETURNS TABLE", body).ours(), body.plain());
    }

    /** @param body has the parameters, whose plain forms are their arguments */
    private record Call(String parameters, String arguments, Scope body) {}

    /** A parameter with too few places must be refused rather than round its argument. */
    private Call call(Scope scope, int depth) {
        String first = name("p");
        String second = name("p");
        Twin whole = whole(scope, depth);
        Twin amount = amount(scope);
        int places = chance(8) ? 2 : 3;
        return new Call(
                "%s BIGINT, %s DECIMAL(12, %d)".formatted(first, second, places),
                chance(3)
                        ? "%s => %s, %s => %s".formatted(second, amount.ours(), first, whole.ours())
                        : whole.ours() + ", " + amount.ours(),
                scope.stored()
                        .with(List.of(new Twin(first, "(" + whole.plain() + ")")), new Twin(second, amount.plain())));
    }

    private Twin define(Call call, String returns, Twin body) {
        features.add("function");
        String name = name(prefix + "f");
        definitions.add("CREATE FUNCTION %s(%s) %s RETURN %s".formatted(name, call.parameters(), returns, body.ours()));
        return new Twin("%s(%s)".formatted(name, call.arguments()), "(" + body.plain() + ")");
    }

    private String name(String start) {
        return start + ++names;
    }

    private boolean chance(int oneIn) {
        return random.nextInt(oneIn) == 0;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
