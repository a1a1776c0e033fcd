package hypercube.spark.fuzz;

/**
 * The {@linkplain Layer layers} with an expression that raises an error on some rows of the table, which something before
 * it keeps away. A reduction fails on them if it computes the expression too early, or thins what the guard reads.
 */
final class GuardedLayers {
    private GuardedLayers() {}

    static Syntax byFilter(HopGrammar hops, Syntax below) {
        boolean casts = hops.dice().chance(0.5);
        var value = casts ? number("t.code") : remainder("t.tag");
        var columns = hops.oneOf(
                () -> plus(hops, value), () -> hops.columns("dst", Syntax.of("CASE WHEN $ < 7 THEN t.dst END", value)));
        return Syntax.of("SELECT $ FROM $ t WHERE $", columns, below, casts ? "t.code NOT LIKE 'n%'" : "t.tag <> 0");
    }

    static Syntax byJoin(HopGrammar hops, Syntax below) {
        var isKnown = "t.id >= 0 AND t.src = t.src AND t.src_bank = t.src_bank";
        var sameRow = hops.same("u.src", "t.src") + " AND u.id = t.id";
        var guard = hops.dice()
                .pick(
                        "JOIN rates r ON r.tag = t.tag AND r.tag + r.factor > r.factor",
                        "JOIN parties u ON " + hops.same("u.account", "t." + hops.end()) + " AND u.tag < t.tag",
                        "WHERE EXISTS (SELECT 1 FROM s u WHERE " + hops.same("u.dst", "t.src") + " AND u.tag < t.tag)",
                        "WHERE " + isKnown + " AND NOT EXISTS (SELECT 1 FROM s u WHERE " + sameRow + " AND u.tag = 0)",
                        "LEFT JOIN s u ON " + sameRow + " AND u.tag = 0 WHERE u.id IS NULL AND " + isKnown);
        return Syntax.of(
                "WITH s AS (SELECT * FROM $ t) SELECT $ FROM s t $", below, plus(hops, remainder("t.tag")), guard);
    }

    /** Only accounts with several rows are taken, so the divisor is zero only for a part of a group. */
    static Syntax byGroup(HopGrammar hops, Syntax below) {
        var key = "t." + hops.end();
        var several = "FROM s t WHERE %s IN (SELECT %<s FROM s t GROUP BY %<s HAVING count(*) > 1)".formatted(key);
        if (hops.dice().chance(0.5)) {
            var others = remainder("(count(*) OVER (PARTITION BY " + key + ") - 1)");
            return Syntax.of("WITH s AS (SELECT * FROM $ t) SELECT $ $", below, plus(hops, others), several);
        }
        return Syntax.of(
                "WITH s AS (SELECT * FROM $ t) SELECT $ FROM s t JOIN (SELECT $ AS account, $ AS part $ GROUP BY $) g ON g.account = $",
                below,
                plus(hops, Syntax.of("g.part")),
                key,
                remainder("(count(*) - 1)"),
                several,
                key,
                key);
    }

    /** Spark would test a value that may be NULL below its guard, and fail by itself. */
    private static Syntax plus(HopGrammar hops, Syntax value) {
        return hops.columns("net", Syntax.of("coalesce(t.net + $, 0)", value));
    }

    /** DuckDB gives NULL for a bad row, since it too may compute an expression before its guard. */
    private static Syntax remainder(String divisor) {
        return Syntax.inDialects("20 % $", "20 % nullif($, 0)", divisor);
    }

    private static Syntax number(String text) {
        return Syntax.inDialects("CAST($ AS INT)", "TRY_CAST($ AS INT)", text);
    }
}
