package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Syntax.optional;
import static java.util.stream.Collectors.joining;

import java.util.HashMap;
import java.util.List;
import java.util.stream.Stream;

/** The {@linkplain Layer layers} in which a row's values depend on its whole group. */
final class GroupLayers {
    /** An order in which only equal rows tie. */
    static final String EVERY_COLUMN =
            Payments.COLUMNS.stream().map(column -> "t." + column).collect(joining(", "));

    private GroupLayers() {}

    static Syntax groupByAccount(HopGrammar hops, Syntax below) {
        return grouped(hops, below, accountKeys(hops), "$");
    }

    static Syntax groupByOtherKey(HopGrammar hops, Syntax below) {
        return grouped(hops, below, otherKeys(hops), "$");
    }

    static Syntax stackedGroups(HopGrammar hops, Syntax below) {
        var end = hops.end();
        var inner = hops.dice().chance(0.5)
                ? grouped(hops, below, with(hops.account("t." + end), "t.tag"), "$")
                : windowed(hops, below, hops.account("t." + end));
        var keys = hops.account(end.equals("src") ? "t.dst" : "t.src");
        var relation = Syntax.subquery("$", inner);
        return hops.dice().chance(0.5) ? grouped(hops, relation, keys, "$") : windowed(hops, relation, keys);
    }

    /** Over no rows DuckDB gives a grand total and Spark gives none, so that row is left out. */
    static Syntax rollup(HopGrammar hops, Syntax below) {
        var keys = hops.dice().shuffled(List.of("t.src", "t.dst"));
        var sets = hops.dice()
                .pick("ROLLUP ($)", "ROLLUP ($)", "CUBE ($)", "GROUPING SETS ($)", "GROUPING SETS (($), (t.src))");
        var test = hops.dice()
                .pick(
                        "",
                        " AND t.dst IS NULL",
                        " AND (t.src IS NULL OR t.src <> t.dst)",
                        " AND coalesce(t.src, t.dst) = t.dst");
        return Syntax.of(
                "SELECT * FROM ($) t WHERE t.id IS NOT NULL$", grouped(hops, below, keys, sets), optional(test));
    }

    static Syntax globalAggregate(HopGrammar hops, Syntax below) {
        return Syntax.of(
                "WITH s AS (SELECT * FROM $ t) SELECT $ FROM s t CROSS JOIN (SELECT count(*) AS n, max(amount) AS most FROM s) g$",
                below,
                hops.columns("tag", "g.n % 10"),
                optional(" WHERE t.amount * 4 >= g.most"));
    }

    static Syntax joinToOwnGroups(HopGrammar hops, Syntax below) {
        var key = hops.end();
        return Syntax.of(
                "WITH s AS (SELECT * FROM $ t) SELECT $ FROM s t $ (SELECT $, count(*) AS n, max(amount) AS most FROM s GROUP BY ALL) g ON $$",
                below,
                hops.dice().chance(0.5) ? hops.columns("tag", "g.n") : hops.columns("amount", "g.most"),
                hops.dice().pick("JOIN", "JOIN", "LEFT JOIN"),
                hops.accountList(key),
                hops.same("g." + key, "t." + (hops.dice().chance(0.7) ? key : hops.end())),
                optional(" AND g.n " + hops.dice().pick("<= 3", "< 9", ">= 2")));
    }

    static Syntax windowByAccount(HopGrammar hops, Syntax below) {
        return windowed(hops, below, accountKeys(hops));
    }

    static Syntax windowByOtherKey(HopGrammar hops, Syntax below) {
        return windowed(hops, below, hops.dice().chance(0.15) ? List.of() : otherKeys(hops));
    }

    /** The accounts that have enough payments in one day, or within a sliding window. */
    static Syntax burst(HopGrammar hops, Syntax payments) {
        var dice = hops.dice();
        // These change how many rows an account has.
        var recounting =
                dice.pick(Layer.GROUP_BY_ACCOUNT, Layer.JOIN_TO_OWN_GROUPS, Layer.INNER_LOOKUP, Layer.UNION_OF_TABLES);
        var below = dice.chance(0.4) ? recounting.over(hops, payments) : payments;
        var account = hops.account("t." + hops.end());
        var keys = dice.chance(0.3)
                ? account
                : with(account, dice.pick("CAST(t.sent AS DATE)", "date_trunc('day', t.sent)", "month(t.sent)"));
        var floor = dice.pick(" >= 2", " > 1", " >= 3", " > 3", " = 2");
        if (dice.chance(0.55)) {
            var count = dice.pick(
                    "count(*)",
                    "count(t.net)",
                    "count(DISTINCT t.id)",
                    "count(DISTINCT t.src)",
                    "count(DISTINCT t.dst)",
                    "count(DISTINCT t.tag)");
            return Syntax.of(
                    "$ HAVING $$",
                    everyGroup(hops, below, keys, "$"),
                    count + floor,
                    dice.chance(0.3) ? optional(" AND (" + having(hops) + ")") : "");
        }
        var frame = dice.pick(
                "INTERVAL 1 DAY PRECEDING AND CURRENT ROW",
                "CURRENT ROW AND INTERVAL 2 DAY FOLLOWING",
                "INTERVAL 1 DAY PRECEDING AND INTERVAL 1 DAY FOLLOWING");
        var pace = "count(*) OVER (PARTITION BY %s ORDER BY t.sent RANGE BETWEEN %s)"
                .formatted(String.join(", ", account), frame);
        var paced = Syntax.subquery("SELECT $ FROM $ t", hops.columns("tag", pace), below);
        return dice.chance(0.4)
                ? Syntax.of("SELECT * FROM $ t WHERE t.tag$", paced, floor)
                : Syntax.of("$ HAVING max(t.tag)$", everyGroup(hops, paced, keys, "$"), floor);
    }

    private static List<String> accountKeys(HopGrammar hops) {
        var account = hops.account("t." + hops.end());
        var pair = Stream.concat(hops.account("t.src").stream(), hops.account("t.dst").stream())
                .toList();
        return hops.dice()
                .pick(
                        account,
                        account,
                        pair,
                        pair,
                        with(pair, "CAST(t.sent AS DATE)"),
                        with(account, "CAST(t.sent AS DATE)"),
                        with(account, "t.tag"),
                        with(account, "t.sent"));
    }

    /** A part of a composite key is another key, too. */
    private static List<String> otherKeys(HopGrammar hops) {
        return hops.dice()
                .pick(
                        List.of("t.id"),
                        List.of("t.id"),
                        List.of("t.tag", "CAST(t.sent AS DATE)"),
                        List.of("t.amount"),
                        List.of("t.src_bank", "t.sent"),
                        List.of(hops.isComposite() ? "t.src" : "t.id % 50"));
    }

    static List<String> with(List<String> keys, String more) {
        return Stream.concat(keys.stream(), Stream.of(more)).toList();
    }

    private static Syntax grouped(HopGrammar hops, Syntax below, List<String> keys, String grouping) {
        return Syntax.of(
                "$$",
                everyGroup(hops, below, keys, grouping),
                hops.dice().chance(0.5) ? optional(" HAVING " + having(hops)) : "");
    }

    static Syntax everyGroup(HopGrammar hops, Syntax below, List<String> keys, String grouping) {
        var dice = hops.dice();
        var aggregates = new HashMap<String, String>();
        for (String column : Payments.COLUMNS) {
            if (keys.contains("t." + column)) continue;
            var function = switch (column) {
                case "amount", "net" -> dice.pick("sum", "sum", "min", "max");
                case "tag" -> dice.pick("count", "max");
                default -> dice.pick("min", "max");
            };
            aggregates.put(column, function + "(t." + column + ")");
        }
        return Syntax.of(
                "SELECT $ FROM $ t GROUP BY $",
                hops.columns(aggregates),
                below,
                Syntax.of(grouping, String.join(", ", keys)));
    }

    private static String having(HopGrammar hops) {
        var dice = hops.dice();
        var test = hops.oneOf(
                () -> "count(*) " + dice.pick("> 1", ">= 2", ">= 3", "= 2", "<= 2", "= 1"),
                () -> "count(DISTINCT t." + dice.pick("src", "dst", "tag", "id") + ") "
                        + dice.pick(">= 2", "> 2", "< 3"),
                () -> "count(t.arrived) >= 2",
                () -> dice.pick("sum", "sum", "min", "max") + "(t.amount) " + hops.comparison() + " " + hops.amount(),
                () -> "sum(t.amount - 40) >= " + hops.amount(),
                () -> "max(t.tag) " + hops.comparison() + " " + dice.between(2, 4));
        return dice.chance(0.3) ? test + dice.pick(" AND ", " AND ", " OR ") + having(hops) : test;
    }

    /** The window's value takes a column's place, where a bound may meet it, or is tested at once. */
    private static Syntax windowed(HopGrammar hops, Syntax below, List<String> keys) {
        var partition = keys.isEmpty() ? "" : "PARTITION BY " + String.join(", ", keys);
        var whole = " OVER (" + partition + ")";
        var byTime = " OVER (" + partition + " ORDER BY t.sent" + hops.dice().pick("", " DESC");
        var inOrder = byTime + ", " + EVERY_COLUMN;
        var choice = hops.dice()
                .pick(
                        List.of(
                                "tag",
                                "row_number()" + inOrder + ")",
                                "t.tag " + hops.dice().pick("= 1", "<= 2", "> 1")),
                        List.of("tag", "rank()" + byTime + ")", "t.tag <= 2"),
                        List.of("tag", "count(*)" + whole, "t.tag " + hops.comparison() + " 3"),
                        List.of(
                                "tag",
                                "count(*)" + byTime + " RANGE BETWEEN INTERVAL 1 DAY PRECEDING AND CURRENT ROW)",
                                "t.tag " + hops.dice().pick("< 3", ">= 2", "> 2")),
                        List.of(
                                "amount",
                                "sum(t.amount)" + inOrder + " ROWS BETWEEN 2 PRECEDING AND CURRENT ROW)",
                                hops.filter("t")),
                        List.of("amount", "lag(t.amount)" + inOrder + ")", "t.amount IS NULL OR t.amount > 20"),
                        List.of("net", "max(t.net)" + whole, hops.filter("t")),
                        List.of("sent", "min(t.sent)" + whole, hops.filter("t")),
                        List.of("arrived", "lead(t.sent)" + inOrder + ")", hops.filter("t")),
                        List.of("dst", "max(t.dst)" + byTime + ")", hops.filter("t")));
        return Syntax.of(
                "SELECT * FROM (SELECT $ FROM $ t) t$",
                hops.columns(choice.get(0), choice.get(1)),
                below,
                hops.dice().chance(0.6) ? optional(" WHERE " + choice.get(2)) : "");
    }
}
