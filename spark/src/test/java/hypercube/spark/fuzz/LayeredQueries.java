package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Syntax.optional;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Draws a batch of the queries that analysts write: each looks for a pattern among {@linkplain HopGrammar layered hops}, and
 * reports on it. Queries of one batch share some of their hops, and some differ only in their constants.
 */
final class LayeredQueries {
    /** How the hops meet. Like a layer, each names itself in a comment of the SQL. */
    enum Shape {
        PATH_OVER_ONE_CTE,
        PATH_OVER_OWN_HOPS,
        DISTINCT_TRACE,
        GROUPED_TRACE,
        NO_JOIN,
        BURST,
        BURST_OF_SERIES,
        CHECKED_PARTITIONS
    }

    private static final Pattern CONSTRUCT = Pattern.compile("/\\* ([A-Z_]+) \\*/");
    private static final Pattern TAG_CONSTANT = Pattern.compile("(?<=\\.tag [<>=]{1,2} )[1-9]\\b");

    private final Dice dice;
    private final Predicate<Syntax> worthwhile;
    private final HopGrammar hops;
    private final List<Syntax> sharedHops = new ArrayList<>();

    /** @param worthwhile whether a relation has some rows, and not too many */
    LayeredQueries(Dice dice, Database database, Predicate<Syntax> worthwhile, Cases.Grammar grammar) {
        this.dice = dice;
        this.worthwhile = worthwhile;
        this.hops = new HopGrammar(dice, database, worthwhile, dice.chance(0.3), grammar);
    }

    /** The names of the layers and the shape in a query. */
    static List<String> constructsOf(String sql) {
        return CONSTRUCT
                .matcher(sql)
                .results()
                .map(found -> found.group(1))
                .distinct()
                .toList();
    }

    /** @param cutsGroups whether the shapes of {@link CutGroups} are drawn too */
    List<Statement> draw(int count, boolean cutsGroups) {
        var shapes = EnumSet.allOf(Shape.class);
        if (!cutsGroups) shapes.removeAll(List.of(Shape.BURST_OF_SERIES, Shape.CHECKED_PARTITIONS));
        List<Statement> queries = new ArrayList<>();
        while (queries.size() < count) {
            var shape = dice.chance(0.45)
                    ? dice.pick(Shape.PATH_OVER_ONE_CTE, Shape.PATH_OVER_OWN_HOPS)
                    : dice.pick(shapes.toArray(Shape[]::new));
            var finds = Syntax.subquery("/* " + shape + " */ $", finds(shape));
            if (!worthwhile.test(finds)) continue;
            var query = report(finds);
            queries.add(new NestedQuery(query, NestedQuery.Form.UNORDERED, Action.COLLECT));
            while (dice.chance(0.2)) {
                long seed = dice.between(0, 1 << 30);
                var relative = query.rewritten(text -> TAG_CONSTANT
                        .matcher(text)
                        .replaceAll(digit -> "" + new Dice(seed + digit.group().hashCode()).between(1, 9)));
                if (worthwhile.test(Syntax.of("($)", relative)))
                    queries.add(new NestedQuery(relative, NestedQuery.Form.UNORDERED, Action.COLLECT));
            }
        }
        return List.copyOf(queries.subList(0, count));
    }

    /** Every find has the columns of a payment, which lead from its first hop to its last. */
    private Syntax finds(Shape shape) {
        return switch (shape) {
            case PATH_OVER_ONE_CTE -> withHop(path(dice.pick(2, 2, 3, 3, 4), place -> Syntax.of("hop")));
            case PATH_OVER_OWN_HOPS -> path(dice.pick(2, 2, 3), place -> hops.layered(dice.pick(0, 1, 1, 2)));
            case DISTINCT_TRACE -> trace(false);
            case GROUPED_TRACE -> trace(true);
            case BURST -> GroupLayers.burst(hops, hops.layered(dice.pick(0, 0, 1, 2)));
            case BURST_OF_SERIES -> CutGroups.burstOfSeries(hops, hops.layered(dice.pick(0, 0, 1)));
            case CHECKED_PARTITIONS -> CutGroups.checkedPartitions(hops, hops.layered(dice.pick(0, 0, 1)));
            case NO_JOIN ->
                Syntax.of(
                        "SELECT * FROM $ t WHERE $",
                        dice.pick(Layer.GROUP_BY_ACCOUNT, Layer.WINDOW_BY_ACCOUNT, Layer.DISTINCT, Layer.STACKED_GROUPS)
                                .over(hops, hops.layered(dice.between(0, 2))),
                        hops.filter("t"));
        };
    }

    private Syntax withHop(Syntax rest) {
        return Syntax.of("WITH hop AS (SELECT * FROM $ t)\n$", hop(), rest);
    }

    private Syntax hop() {
        if (!sharedHops.isEmpty() && dice.chance(0.25)) return dice.pick(sharedHops);
        var hop = hops.layered(dice.pick(1, 1, 1, 2, 2, 3));
        sharedHops.add(hop);
        return hop;
    }

    /** A ring, a chain or a star. The last hop of some is optional. */
    private Syntax path(int length, IntFunction<Syntax> source) {
        var from = new ArrayList<>(List.of(Syntax.of("$ t", source.apply(1))));
        boolean isRing = dice.chance(0.4);
        String last = "t";
        for (int place = 2; place <= length; place++) {
            var hop = "h" + place;
            var join = place == length && dice.chance(0.12) ? "LEFT JOIN" : "JOIN";
            var closes = isRing && place == length ? optional(" AND " + hops.same(hop + ".dst", "t.src")) : "";
            from.add(Syntax.of("\n$ $ $ ON $$", join, source.apply(place), hop, follows(hop, last), closes));
            last = hop;
        }
        var start =
                dice.chance(isRing ? 0.3 : 0.7) ? optional("\nWHERE " + hops.selective(dice.pick("t", "t", last))) : "";
        return Syntax.of("SELECT $\nFROM $$", reaching(last), Syntax.concat(from), start);
    }

    private Syntax follows(String hop, String before) {
        var link = dice.chance(0.9)
                ? hops.same(hop + ".src", before + ".dst")
                : hops.same(hop + "." + hops.end(), before + "." + hops.end());
        return Syntax.of(
                "$$$$",
                link,
                dice.chance(0.7) ? optional(" AND " + HopBounds.time(hops, hop, before, "t")) : "",
                dice.chance(0.5) ? optional(" AND " + HopBounds.amount(hops, hop, before)) : "",
                dice.chance(0.15) ? optional(" AND " + hops.filter(hop)) : "");
    }

    private Syntax reaching(String last) {
        return hops.columns(
                "dst",
                last + ".dst",
                "dst_bank",
                last + ".dst_bank",
                "arrived",
                last + ".arrived",
                "net",
                last + ".net",
                "tag",
                last + ".tag");
    }

    /** A CTE for each hop, whose rows are the frontier that the next one starts from. */
    private Syntax trace(boolean isGrouped) {
        int length = dice.pick(2, 3, 3, 4);
        var frontiers = new ArrayList<>(List.of(Syntax.of("f1 AS (SELECT * FROM hop t WHERE $)", hops.selective("t"))));
        for (int place = 2; place <= length; place++) {
            var join = Syntax.of("FROM f$ t JOIN hop h2 ON $", place - 1, follows("h2", "t"));
            frontiers.add(
                    isGrouped
                            ? Syntax.of(
                                    ",\nf$ AS (SELECT min(t.id) AS id, t.src, t.src_bank, h2.dst, h2.dst_bank, min(t.sent) AS sent, min(h2.arrived) AS arrived,"
                                            + " max(t.amount) AS amount, max(h2.net) AS net, count(*) AS tag, max(t.code) AS code $ GROUP BY ALL)",
                                    place,
                                    join)
                            : Syntax.of(",\nf$ AS (SELECT DISTINCT $ $)", place, reaching("h2"), join));
        }
        var earlier = dice.chance(0.5) ? optional(" UNION ALL SELECT * FROM f" + (length - 1)) : "";
        return Syntax.of(
                "WITH hop AS (SELECT * FROM $ t),\n$\nSELECT * FROM f$$",
                hop(),
                Syntax.concat(frontiers),
                length,
                earlier);
    }

    /** Each reads other columns, and so lets Spark prune others. */
    private Syntax report(Syntax finds) {
        var origin = hops.accountList("t.src");
        var source = dice.chance(0.25) ? dice.pick(Layer.values()).over(hops, finds) : finds;
        if (source != finds && !worthwhile.test(source)) source = finds;
        var template = dice.pick(
                "SELECT * FROM $ t",
                "SELECT t.id, t.dst, t.net, t.tag FROM $ t",
                "SELECT DISTINCT " + origin + ", t.tag FROM $ t",
                "SELECT count(*), sum(t.tag), max(t.net) FROM $ t",
                "SELECT " + origin
                        + ", count(*), sum(t.amount), count(DISTINCT t.dst), max(t.arrived) FROM $ t GROUP BY ALL",
                "SELECT t.dst, sum(t.net), min(t.tag) FROM $ t GROUP BY t.dst HAVING count(*) > 1 OR max(t.amount) > 20",
                "SELECT t.src, t.amount, t.net, t.tag FROM $ t ORDER BY ALL LIMIT 20",
                "SELECT t.id, t.net, rank() OVER (PARTITION BY t.tag ORDER BY t.amount DESC) FROM $ t",
                "SELECT t.id, t.amount, u.owner, u.tag FROM $ t LEFT JOIN parties u ON "
                        + hops.same("u.account", "t.src"));
        return Syntax.of(template, source);
    }
}
