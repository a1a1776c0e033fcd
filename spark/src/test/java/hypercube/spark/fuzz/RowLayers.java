package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Syntax.optional;

/** The {@linkplain Layer layers} that take rows one at a time, or put two relations one after the other. */
final class RowLayers {
    private RowLayers() {}

    static Syntax filter(HopGrammar hops, Syntax below) {
        return Syntax.of("SELECT * FROM $ t WHERE $", below, hops.filter("t"));
    }

    static Syntax computedMeasure(HopGrammar hops, Syntax below) {
        var columns = hops.oneOf(
                () -> hops.columns("amount", "t.amount + t.tag", "net", "t.net + " + hops.amountGap()),
                () -> hops.columns("amount", "t.amount * 2", "net", "2 * t.net"),
                () -> hops.columns("amount", "100 - t.amount", "net", "100 - t.net"),
                () -> hops.columns("amount", "abs(t.amount - 20)", "net", "coalesce(t.net, t.amount, 0)"),
                () -> hops.columns("net", "CASE WHEN t.tag < 5 THEN t.net ELSE t.amount END"),
                () -> hops.columns("sent", "t.sent " + hops.dice().pick("+ ", "- ") + hops.timeGap()),
                () -> hops.columns("arrived", "coalesce(t.arrived, t.sent + " + hops.timeGap() + ")"),
                () -> hops.columns("sent", "t.arrived", "arrived", "t.sent"));
        return Syntax.of("SELECT $ FROM $ t", columns, below);
    }

    static Syntax computedKey(HopGrammar hops, Syntax below) {
        var end = hops.end();
        var columns = hops.dice().chance(0.3)
                ? hops.columns("src", "t.dst", "src_bank", "t.dst_bank", "dst", "t.src", "dst_bank", "t.src_bank")
                : hops.columns(end, hops.computedKey("t." + end));
        return Syntax.of("SELECT $ FROM $ t", columns, below);
    }

    static Syntax distinct(HopGrammar hops, Syntax below) {
        var columns =
                hops.dice().chance(0.5) ? hops.columns() : hops.columns("id", "1", "tag", "t.tag % 2", "code", "'1'");
        return Syntax.of("SELECT DISTINCT $ FROM $ t", columns, below);
    }

    static Syntax explode(HopGrammar hops, Syntax below) {
        var list = hops.dice().pick("dst", "amount").equals("dst")
                ? new String[] {"dst", "t.src, t.dst"}
                : new String[] {"amount", "t.amount, t.amount + 4"};
        var elements = Syntax.inDialects("explode(array($))", "unnest([$])", list[1]);
        return Syntax.of("SELECT $ FROM $ t", hops.columns(list[0], elements), below);
    }

    /** Rows that tie are equal, so one answer is right. */
    static Syntax limit(HopGrammar hops, Syntax below) {
        return Syntax.of(
                "SELECT * FROM $ t ORDER BY $, $ LIMIT $$",
                below,
                hops.dice().pick("t.amount DESC", "t.arrived", "t.dst"),
                GroupLayers.EVERY_COLUMN,
                hops.dice().between(30, 150),
                hops.dice().chance(0.2) ? optional(" OFFSET 9") : "");
    }

    static Syntax unionOfTables(HopGrammar hops, Syntax below) {
        var third = hops.dice().chance(0.2) ? optional(" UNION ALL SELECT * FROM $ t", hops.table()) : Syntax.NOTHING;
        var other = hops.dice().chance(0.5) ? Syntax.table("payouts") : hops.beside();
        return Syntax.of("$$", union(hops, below, Syntax.of("SELECT * FROM $ t", other)), third);
    }

    static Syntax unionWithConstants(HopGrammar hops, Syntax below) {
        if (hops.dice().chance(0.6)) {
            var columns = hops.oneOf(
                    () -> hops.columns(hops.end(), hops.key()),
                    () -> hops.columns(hops.end(), "NULL"),
                    () -> hops.columns("sent", hops.time(), "net", hops.amount()),
                    () -> hops.columns("arrived", hops.time(), "amount", hops.amount(), "tag", "3"));
            return union(hops, below, Syntax.of("SELECT $ FROM $ t WHERE $", columns, hops.table(), hops.filter("t")));
        }
        var row = hops.columns(
                "id",
                "1",
                "src",
                hops.key(),
                "src_bank",
                hops.bank(),
                "dst",
                hops.key(),
                "dst_bank",
                hops.bank(),
                "sent",
                hops.time(),
                "arrived",
                hops.time(),
                "amount",
                hops.amount(),
                "net",
                hops.amount(),
                "tag",
                "1",
                "code",
                "'1'");
        return union(hops, below, Syntax.of("SELECT $", row));
    }

    static Syntax unionWithComputedKey(HopGrammar hops, Syntax below) {
        return union(
                hops,
                below,
                hops.dice().chance(0.7) ? computedKey(hops, hops.table()) : computedMeasure(hops, hops.table()));
    }

    static Syntax unionWithUnreadable(HopGrammar hops, Syntax below) {
        var other = hops.dice().chance(0.5)
                ? Syntax.table("archive")
                : hops.dice().pick(Layer.LIMIT, Layer.FULL_JOIN).over(hops, hops.table());
        return union(hops, below, Syntax.of("SELECT * FROM $ t", other));
    }

    /** The other side reads the same rows, or they would have nothing in common. */
    static Syntax setOperation(HopGrammar hops, Syntax below) {
        return Syntax.of(
                "WITH s AS (SELECT * FROM $ t) SELECT * FROM s $ SELECT * FROM s t WHERE $",
                below,
                hops.dice().pick("UNION", "INTERSECT", "EXCEPT", "EXCEPT ALL", "INTERSECT ALL"),
                hops.filter("t"));
    }

    private static Syntax union(HopGrammar hops, Syntax below, Syntax branch) {
        var own = Syntax.of("SELECT * FROM $ t", below);
        return hops.dice().chance(0.7)
                ? Syntax.of("$ UNION ALL $", own, branch)
                : Syntax.of("$ UNION ALL $", branch, own);
    }
}
