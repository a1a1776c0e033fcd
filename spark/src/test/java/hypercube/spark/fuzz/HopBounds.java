package hypercube.spark.fuzz;

/** The many ways to say that a payment {@code h} comes soon after a payment {@code p}, and passes most of it on. */
final class HopBounds {
    private HopBounds() {}

    static String any(HopGrammar hops, String hop, String before) {
        return hops.dice().chance(0.5) ? time(hops, hop, before, before) : amount(hops, hop, before);
    }

    /** @param first the path's first hop, {@code f} */
    static String time(HopGrammar hops, String hop, String before, String first) {
        var template = hops.dice()
                .pick(
                        "h.sent ≥ p.sent",
                        "h.sent ≥ p.sent AND h.sent ≤ p.sent + GAP",
                        "h.sent ≥ p.arrived AND h.sent ≤ p.arrived + GAP",
                        "h.sent BETWEEN p.arrived AND p.arrived + GAP",
                        "h.sent ≥ p.arrived AND h.sent ≤ f.sent + GAP + GAP",
                        "h.sent - GAP ≤ p.arrived AND NOT (h.arrived ≤ p.sent)",
                        "h.sent ≥ coalesce(p.arrived, p.sent) AND h.sent - GAP ≤ coalesce(p.arrived, p.sent)",
                        "coalesce(h.arrived, h.sent + GAP) ≥ p.arrived",
                        "h.sent ≥ greatest(p.sent, p.arrived) AND least(h.sent, h.arrived) ≤ p.arrived + GAP",
                        "(p.arrived IS NULL OR h.sent ≥ p.arrived)",
                        "(h.sent BETWEEN p.sent AND p.sent + GAP OR h.arrived BETWEEN p.sent - GAP AND p.sent)",
                        "h.sent ≥ p.arrived AND (CAST(h.sent AS DATE) = CAST(p.arrived AS DATE) OR h.sent ≤ p.arrived + GAP)",
                        "CAST(h.sent AS DATE) = CAST(p.arrived AS DATE)",
                        "CAST(h.sent AS DATE) ≥ CAST(p.sent AS DATE) AND CAST(h.sent AS DATE) ≤ CAST(p.arrived AS DATE) + 2",
                        "h.sent ≥ CAST(p.arrived AS DATE) AND CAST(h.sent AS DATE) ≤ p.arrived + GAP",
                        "datediff(CAST(h.sent AS DATE), CAST(p.arrived AS DATE)) BETWEEN 0 AND 1",
                        "date_trunc('day', h.sent) ≤ p.arrived AND h.sent ≥ date_trunc('day', p.sent)",
                        "h.sent ≤ CASE WHEN p.tag < 5 THEN p.arrived ELSE p.arrived + GAP END");
        return spell(hops, template.replace("GAP", hops.timeGap()), hop, before).replaceAll("\\bf\\.", first + ".");
    }

    static String amount(HopGrammar hops, String hop, String before) {
        var template = hops.dice()
                .pick(
                        "h.amount ≤ p.amount",
                        "h.amount BETWEEN p.amount - GAP AND p.amount",
                        "h.amount ≥ p.net * 0.75 AND h.amount ≤ p.net",
                        "4 * h.amount ≥ 3 * p.net AND p.net - h.amount ≥ 0",
                        "abs(h.amount - p.net) ≤ GAP",
                        "abs(p.net - h.amount) ≤ p.net * 0.25",
                        "abs(h.amount - p.net) ≥ GAP",
                        "abs(h.amount) ≤ abs(p.net - GAP)",
                        "h.amount BETWEEN coalesce(p.net, p.amount) * 0.5 AND coalesce(p.net, p.amount)",
                        "coalesce(h.amount, 0) ≤ coalesce(p.net, 60)",
                        "h.amount - coalesce(h.tag, 0) BETWEEN p.net - GAP AND p.net",
                        "h.amount + h.net ≥ p.amount + p.net - GAP AND h.net * -1 ≥ p.net * -1",
                        "h.amount ≤ p.net AND (h.amount ≥ p.net * 0.75 OR p.net - h.amount ≤ GAP)",
                        "(h.amount ≤ p.net - GAP OR h.amount ≥ p.net + GAP)",
                        "(h.amount ≤ p.net OR h.tag = p.tag)",
                        "NOT (h.amount ≥ p.net OR h.amount ≤ p.net - GAP)",
                        "(h.amount ≥ p.net) IS NOT TRUE",
                        "floor(h.amount) ≤ ceil(p.net) AND round(h.amount) ≥ p.net - GAP",
                        "h.amount / nullif(p.net, 0) BETWEEN 0.74321 AND 1.00432",
                        "p.net > h.tag AND abs((h.amount - p.net) / nullif(p.net, 0)) ≤ 0.24321",
                        "h.amount = p.net");
        return spell(hops, template.replace("GAP", hops.amountGap()), hop, before);
    }

    /** Each of ≤ and ≥ becomes strict or not. */
    private static String spell(HopGrammar hops, String template, String hop, String before) {
        return template.replace("≤", hops.dice().pick("<", "<=", "<="))
                .replace("≥", hops.dice().pick(">", ">=", ">="))
                .replaceAll("\\bh\\.", hop + ".")
                .replaceAll("\\bp\\.", before + ".");
    }
}
