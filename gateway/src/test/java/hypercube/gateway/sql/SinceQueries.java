package hypercube.gateway.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Random queries over the tables pay, trade and party, in the SQL that Spark and DuckDB have in common.
 * Every table has the columns id, src, dst, day, amount and tag.
 */
final class SinceQueries {
    static final List<String> TABLES = List.of("pay", "trade", "party");

    /**
     * @param tuples a query that gives one row for each tuple
     * @param summary a query over {@code %s}, which stands for the tuples
     */
    record Query(String tuples, String summary, boolean hasOnlyInnerJoins) {
        String sql() {
            return summary.formatted(tuples);
        }
    }

    private final Random random;
    private final boolean isAlwaysInner;
    private final boolean givesAllIds;
    private final List<String> definitions = new ArrayList<>();

    /** Other queries give the ids of all their rows, so that EXCEPT ALL cannot take one tuple for another. */
    private boolean isInner;

    SinceQueries(long seed, boolean isAlwaysInner, boolean givesAllIds) {
        this.givesAllIds = givesAllIds;
        this.isAlwaysInner = isAlwaysInner;
        this.random = new Random(seed);
    }

    Query next() {
        isInner = isAlwaysInner || chance(0.4);
        definitions.clear();
        int hops = 1 + random.nextInt(4);
        var from = new StringBuilder(input() + " t0");
        var tests = new ArrayList<>(List.of("1 = 1"));
        var columns = new ArrayList<>(List.of("t0.tag AS tag", "t%d.amount AS amount".formatted(hops - 1)));
        for (int hop = 1; hop < hops; hop++) {
            String kind = isInner ? "JOIN" : pick("JOIN", "JOIN", "LEFT JOIN", "RIGHT JOIN");
            from.append(" %s %s t%d ON %s".formatted(kind, input(), hop, link("t" + earlier(hop), "t" + hop)));
        }
        if (hops > 1 && chance(0.4)) {
            tests.add("t%d.dst = t0.src".formatted(hops - 1));
        }
        for (int hop = 0; hop < hops; hop++) {
            if (chance(0.25)) {
                tests.add(filter("t" + hop));
            }
            if (!isInner && chance(0.3)) {
                tests.add(subquery("t" + hop));
            }
            if (!isInner || givesAllIds || chance(0.5)) {
                columns.add("t%d.id AS id%d".formatted(hop, hop));
            }
        }
        String with = definitions.isEmpty() ? "" : "WITH " + String.join(", ", definitions) + " ";
        String tuples = "%sSELECT %s FROM %s WHERE %s"
                .formatted(with, String.join(", ", columns), from, String.join(" AND ", tests));
        String summary = isAlwaysInner || chance(0.6)
                ? "%s"
                : pick(
                        "SELECT count(*), sum(amount) FROM (%s) q",
                        "SELECT tag, count(*), max(amount) FROM (%s) q GROUP BY tag HAVING tag <> 'b'",
                        "SELECT DISTINCT tag, amount FROM (%s) q",
                        "SELECT amount FROM (%s) q ORDER BY amount DESC NULLS LAST LIMIT 3",
                        "SELECT tag, rank() OVER (ORDER BY count(*)) FROM (%s) q GROUP BY tag");
        return new Query(tuples, summary, isInner && summary.equals("%s"));
    }

    private int earlier(int hop) {
        return chance(0.8) ? hop - 1 : random.nextInt(hop);
    }

    private String table() {
        return pick("pay", "pay", "pay", "trade", "party");
    }

    private String input() {
        if (!definitions.isEmpty() && chance(0.5)) {
            return "w" + random.nextInt(definitions.size());
        }
        String rows = switch (random.nextInt(12)) {
            case 0, 1 -> "SELECT * FROM %s r WHERE %s".formatted(table(), filter("r"));
            case 2 -> "SELECT id, dst AS src, src AS dst, day, amount + 1 AS amount, tag FROM " + table();
            case 3 -> "SELECT * FROM pay WHERE amount > 5 UNION ALL SELECT * FROM " + pick("trade", "party");
            case 4 ->
                "SELECT x.id * 10000 + y.id AS id, x.src, y.dst, y.day, x.amount, y.tag FROM %s x JOIN %s y ON %s"
                        .formatted(table(), table(), link("x", "y"));
            case 5 ->
                "SELECT * FROM (VALUES (-1, 1, 2, 3, 4, 'a'), (-2, 2, 1, 5, 6, 'b')) v(id, src, dst, day, amount, tag)"
                        + " UNION ALL SELECT * FROM " + table();
            default -> "";
        };
        if (rows.isEmpty()) {
            return table();
        }
        if (chance(0.5)) {
            return "(" + rows + ")";
        }
        definitions.add("w%d AS (%s)".formatted(definitions.size(), rows));
        return "w" + (definitions.size() - 1);
    }

    private String link(String one, String next) {
        return pick("%2$s.src = %1$s.dst", "%2$s.src = %1$s.dst", "%2$s.src = %1$s.src", "%2$s.dst = %1$s.dst")
                .concat(pick(
                        "",
                        " AND %2$s.day > %1$s.day",
                        " AND %2$s.day BETWEEN %1$s.day AND %1$s.day + 5",
                        " AND %2$s.amount <= %1$s.amount",
                        " AND %2$s.tag = %1$s.tag"))
                .formatted(one, next);
    }

    private String filter(String hop) {
        return pick(
                        "%s.amount > 4",
                        "%s.tag = 'a'", "%s.day < 20", "%s.src IN (1, 2, 3)", "(%1$s.tag IS NULL OR %1$s.dst > 6)")
                .formatted(hop);
    }

    private String subquery(String hop) {
        return switch (random.nextInt(6)) {
            case 0 ->
                "%s.dst IN (SELECT %s src FROM %s s WHERE %s)"
                        .formatted(hop, pick("", "DISTINCT"), table(), filter("s"));
            case 1 -> "NOT EXISTS (SELECT 1 FROM %s s WHERE %s AND s.amount > 7)".formatted(table(), link(hop, "s"));
            case 2 ->
                "EXISTS (SELECT 1 FROM %s s JOIN %s z ON %s WHERE s.src = %s.dst)"
                        .formatted(table(), table(), link("s", "z"), hop);
            case 3 -> "%s.src IN (SELECT dst FROM %s s WHERE s.tag = %s.tag)".formatted(hop, table(), hop);
            default -> "EXISTS (SELECT 1 FROM %s s WHERE %s)".formatted(table(), link(hop, "s"));
        };
    }

    private boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    private String pick(String... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
