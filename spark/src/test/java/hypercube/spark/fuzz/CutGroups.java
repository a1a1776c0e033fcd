package hypercube.spark.fuzz;

import java.util.List;

/** Finds that go wrong if a reduction leaves only a part of some group, which the other layers seldom show. */
final class CutGroups {
    private CutGroups() {}

    /** The days on which enough of an account's series of payments begin or end. A series has rows on other days too. */
    static Syntax burstOfSeries(HopGrammar hops, Syntax below) {
        var dice = hops.dice();
        var account = hops.account("t." + hops.end());
        var seriesKeys = GroupLayers.with(account, dice.pick("t.id % 2", "t.id % 3", "t.tag"));
        var series = Syntax.subquery("$", GroupLayers.everyGroup(hops, below, seriesKeys, "$"));
        var dayKeys = GroupLayers.with(account, dice.pick("CAST(t.sent AS DATE)", "date_trunc('day', t.sent)"));
        return Syntax.of("$ HAVING count(*) >= 2", GroupLayers.everyGroup(hops, series, dayKeys, "$"));
    }

    /**
     * Windows by both ends of a payment, so that one's whole partitions are parts of the other's. The upper one divides
     * by zero unless its partition's ids add up as a whole partition's do.
     */
    static Syntax checkedPartitions(HopGrammar hops, Syntax below) {
        var ends = hops.dice().shuffled(List.of("t.src", "t.dst"));
        var isWhole = "CAST(array_contains((SELECT array_agg(ids) FROM whole), t.ids) AS INT)";
        var checked = "t.company + max(20 %% %s) OVER (PARTITION BY %s)".formatted(isWhole, ends.get(1));
        return Syntax.of(
                """
                WITH s AS (SELECT * FROM $ t), whole AS (SELECT sum(t.id) AS ids FROM s t GROUP BY %2$s),
                counted AS (SELECT *, count(*) OVER (PARTITION BY %1$s) AS company FROM s t),
                summed AS (SELECT *, sum(t.id) OVER (PARTITION BY %2$s) AS ids FROM counted t WHERE t.company > 0)
                SELECT * FROM (SELECT $ FROM summed t) t WHERE $""".formatted(ends.get(0), ends.get(1)), below, hops.columns("net", checked), hops.selective("t"));
    }
}
