package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Syntax.optional;

/** The {@linkplain Layer layers} that hold each row against another relation. */
final class JoinLayers {
    private JoinLayers() {}

    /**
     * The right side of a join by key, as {@code u}.
     *
     * @param key its column that holds the account
     * @param test one more condition on it, which may read the left row too
     */
    private record Partner(Syntax relation, String key, String test) {
        static Partner draw(HopGrammar hops) {
            if (hops.dice().chance(0.55)) {
                var test = hops.dice()
                        .pick("u.tag < " + hops.dice().between(3, 8), "u.tag > 2", "u.tag <> t.tag", "u.tag <= t.tag");
                return new Partner(Syntax.of("parties"), "u.account", test);
            }
            var test = hops.dice().chance(0.5) ? hops.filter("u") : HopBounds.any(hops, "u", "t");
            return new Partner(hops.beside(), "u." + hops.end(), test);
        }

        Syntax on(HopGrammar hops) {
            return Syntax.of("$$", hops.same(key, "t." + hops.end()), optional(" AND " + test));
        }
    }

    static Syntax innerLookup(HopGrammar hops, Syntax below) {
        return lookup(hops, below, "JOIN", "r.tag = t.tag");
    }

    static Syntax leftLookup(HopGrammar hops, Syntax below) {
        var on = hops.dice()
                .pick("r.tag = t.tag AND r.factor < 3", "r.tag = t.tag AND t.sent >= r.opens", "r.tag = t.tag + 1");
        return lookup(hops, below, "LEFT JOIN", on);
    }

    static Syntax rangeLookup(HopGrammar hops, Syntax below) {
        var range = "t.sent BETWEEN r.opens AND coalesce(r.closes, " + hops.time() + ")";
        var on = hops.dice().pick("r.tag = t.tag AND ", "r.tag = t.tag AND ", "r.tag < 2 AND ") + range;
        return lookup(hops, below, hops.dice().pick("JOIN", "JOIN", "LEFT JOIN"), on);
    }

    private static Syntax lookup(HopGrammar hops, Syntax below, String join, String on) {
        if (hops.favoursFacts() && hops.dice().chance(0.4)) return delicateLookup(hops, below, join, on);
        var columns = hops.oneOf(
                () -> hops.columns(),
                () -> hops.columns(
                        "amount", "t.amount * coalesce(r.factor, 1)", "net", "t.net * coalesce(r.factor, 1)"),
                () -> hops.columns("amount", "t.amount + r.factor"),
                () -> hops.columns("arrived", "least(t.arrived, r.closes)", "tag", "r.factor"));
        var test = hops.dice()
                .pick("", "", " WHERE t.amount * r.factor >= " + hops.amount(), " WHERE coalesce(r.factor, 1) < 2");
        return Syntax.of("SELECT $ FROM $ t $ rates r ON $$", columns, below, join, on, optional(test));
    }

    /** Its key may depend on the time zone, and its value may be an error for rows that are not wanted. */
    private static Syntax delicateLookup(HopGrammar hops, Syntax below, String join, String on) {
        var key = on.replace("= t.tag", hops.dice().pick("= t.tag", "= day(t.sent) % 10", "= t.id % 11"));
        boolean mayFail = hops.dice().chance(0.4);
        var amount = mayFail
                ? "t.amount + 7 % (r.factor - 1)"
                : "CASE WHEN r.factor > 1 THEN t.amount * r.factor ELSE t.amount END";
        var test =
                mayFail ? " WHERE r.factor > 1" : hops.dice().pick("", " WHERE r.closes IS NULL OR t.tag > r.factor");
        return Syntax.of("SELECT $ FROM $ t $ rates r ON $$", hops.columns("amount", amount), below, join, key, test);
    }

    /** Compares the party of one end with that of the other, or with the payment, or gives the payment a measure by it. */
    static Syntax partiesOfEnds(HopGrammar hops, Syntax below) {
        var dice = hops.dice();
        var on = Syntax.of(
                "$$", hops.same("u.account", "t." + hops.end()), optional(dice.pick("", "", " AND u.tag < 8")));
        if (dice.chance(0.4)) {
            var test = dice.pick(
                    "u.owner = v.owner", "u.bank = v.bank", "u.tag > v.tag + 2", "abs(u.tag - v.tag) < t.tag");
            return Syntax.of(
                    "SELECT t.* FROM $ t JOIN parties u ON $ JOIN parties v ON $ WHERE $",
                    below,
                    on,
                    hops.same("v.account", "t." + hops.end()),
                    test);
        }
        var amount = dice.chance(0.05)
                ? "t.amount + 7 % (u.tag - 1)"
                : dice.pick("t.amount", "t.amount * u.tag", "t.amount + u.tag");
        var test = dice.pick(
                "", " AND u.tag > t.tag", " AND u.owner <> t.dst", " AND t.amount * u.tag >= " + hops.amount());
        return Syntax.of(
                "SELECT $ FROM $ t JOIN parties u ON $ WHERE u.tag <> 1$",
                hops.columns("amount", amount),
                below,
                on,
                optional(test));
    }

    static Syntax joinByKey(HopGrammar hops, Syntax below) {
        return byKey(hops, below, "JOIN");
    }

    static Syntax outerJoinByKey(HopGrammar hops, Syntax below) {
        return byKey(hops, below, hops.dice().pick("LEFT JOIN", "LEFT JOIN", "RIGHT JOIN"));
    }

    static Syntax fullJoin(HopGrammar hops, Syntax below) {
        return byKey(hops, below, "FULL JOIN");
    }

    /** A hop's key may come from the partner. */
    private static Syntax byKey(HopGrammar hops, Syntax below, String join) {
        var partner = Partner.draw(hops);
        var end = hops.end();
        var other = partner.key.equals("u.account") ? hops.dice().pick("u.owner", "u.account") : "u." + hops.end();
        var columns = hops.oneOf(
                () -> hops.columns("tag", "u.tag"),
                () -> hops.columns("amount", "t.amount + coalesce(u.tag, 4)"),
                () -> hops.columns(end, other),
                () -> hops.columns(end, "coalesce(t.%s, %s)".formatted(end, other), "tag", "coalesce(u.tag, 0)"));
        return Syntax.of("SELECT $ FROM $ t $ $ u ON $", columns, below, join, partner.relation, partner.on(hops));
    }

    static Syntax exists(HopGrammar hops, Syntax below) {
        return where(below, existence(hops, ""));
    }

    static Syntax notExists(HopGrammar hops, Syntax below) {
        return where(below, existence(hops, "NOT "));
    }

    static Syntax in(HopGrammar hops, Syntax below) {
        return where(below, membership(hops, ""));
    }

    /** Half of the lists may hold a NULL. A union keeps the hop from being empty then, and so from being drawn again. */
    static Syntax notIn(HopGrammar hops, Syntax below) {
        if (hops.dice().chance(0.5)) return where(below, membership(hops, "NOT "));
        var list = hops.dice().chance(0.5)
                ? Syntax.of("SELECT u.account FROM parties u WHERE u.tag = t.tag")
                : Syntax.of("SELECT u.$ FROM $ u WHERE u.tag = $", hops.end(), hops.table(), hops.digit());
        return Syntax.of(
                "$ UNION ALL SELECT * FROM payouts t WHERE t.tag < 3",
                where(below, Syntax.of("t.$ NOT IN ($)", hops.end(), list)));
    }

    static Syntax subqueryUnderOr(HopGrammar hops, Syntax below) {
        var negation = hops.dice().pick("", "NOT ");
        var test = hops.dice().chance(0.6) ? existence(hops, negation) : membership(hops, negation);
        return where(below, Syntax.of("$ OR $", hops.filter("t"), test));
    }

    static Syntax leftJoinIsNull(HopGrammar hops, Syntax below) {
        var partner = Partner.draw(hops);
        return Syntax.of(
                "SELECT t.* FROM $ t LEFT JOIN $ u ON $ WHERE $ IS NULL$",
                below,
                partner.relation,
                partner.on(hops),
                hops.dice().chance(0.8) ? partner.key : "u.tag",
                hops.dice().chance(0.25) ? optional(" OR u.tag > t.tag") : "");
    }

    static Syntax scalarSubquery(HopGrammar hops, Syntax below) {
        var ofAccount = Syntax.of("FROM $ u WHERE $", hops.beside(), sameStrictly(hops));
        return hops.oneOf(
                () -> where(
                        below,
                        Syntax.of("t.sent >= (SELECT min(r.closes) FROM rates r WHERE r.tag > $)", hops.digit())),
                () -> where(below, Syntax.of("t.amount * 3 > (SELECT max(u.amount) FROM $ u)", hops.beside())),
                () -> where(below, Syntax.of("(SELECT count(*) $) $ 2", ofAccount, hops.comparison())),
                () -> where(below, Syntax.of("t.amount * 2 >= (SELECT max(u.amount) $)", ofAccount)),
                // Spark's optimiser fails on such a column above a union.
                () -> below.spark().contains("UNION")
                        ? scalarSubquery(hops, below)
                        : Syntax.of(
                                "SELECT $ FROM $ t",
                                hops.columns("tag", Syntax.of("(SELECT count(*) $)", ofAccount)),
                                below));
    }

    private static String sameStrictly(HopGrammar hops) {
        return hops.same("u." + hops.end(), "t." + hops.end()).replace("IS NOT DISTINCT FROM", "=");
    }

    private static Syntax existence(HopGrammar hops, String negation) {
        var partner = Partner.draw(hops);
        return Syntax.of("$EXISTS (SELECT 1 FROM $ u WHERE $)", negation, partner.relation, partner.on(hops));
    }

    /** A NULL on the right empties NOT IN, so most have none. */
    private static Syntax membership(HopGrammar hops, String negation) {
        var partner = Partner.draw(hops);
        return Syntax.of(
                "t.$ $IN (SELECT $ FROM $ u WHERE u.tag $ $$)",
                hops.end(),
                negation,
                partner.key,
                partner.relation,
                negation.isEmpty() ? "<=" : "=",
                hops.digit(),
                hops.dice().chance(0.7) ? " AND " + partner.key + " IS NOT NULL" : "");
    }

    private static Syntax where(Syntax below, Syntax test) {
        return Syntax.of("SELECT * FROM $ t WHERE $", below, test);
    }
}
