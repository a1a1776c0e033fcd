package hypercube.spark.fuzz;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Draws conditions on one atom {@code P} or on two, {@code P} and {@code Q}, in the many ways that people spell them. */
record Conditions(Dice dice, Database database) {
    /** Keeps anything from a single row, which invites pruning, to most of them. */
    String filter() {
        var column = dice.pick("x", "y");
        var measure = database.measure(column);
        return switch (dice.between(0, 8)) {
            case 0 -> "P.tag = " + dice.between(0, 9);
            case 1 -> "P.tag " + dice.pick("<", ">=", "<>") + " " + dice.between(2, 7);
            case 2 -> "P.id < " + dice.magnitude(1, database.mostRows());
            case 3 -> "P.id % 3 <> 1 AND P.id % 6 <> 4";
            case 4 -> dice.pick("P.a <> P.b", "P.c IS NOT NULL", "(P.x IS NULL OR P.tag IN (1, 2, 3, 5, 8))");
            default -> compare("P." + column, dice.pick("<", "<=", ">", ">="), measure.drawLiteral(dice));
        };
    }

    String band() {
        var column = dice.pick("x", "y");
        var measure = database.measure(column);
        var condition = dice.chance(0.25)
                ? compare("q", dice.pick(">", ">=", "<"), "p")
                : measure.hasRatios() && dice.chance(0.5) ? ratio() : difference(measure);
        return condition.replaceAll("\\bp\\b", "P." + column).replaceAll("\\bq\\b", "Q." + column);
    }

    /** A band with two edges, which can become a dimension of the grid. */
    String window() {
        return Stream.generate(this::band)
                .filter(band -> band.matches(".*(AND|abs).*"))
                .findFirst()
                .orElseThrow();
    }

    /** Spans two atoms, but bounds neither by the other. */
    String other() {
        return switch (dice.between(0, 9)) {
            case 0, 1 -> dice.pick("P.id <> Q.id", "P.a <> Q.a", "P.c <> Q.c", "P.tag IS DISTINCT FROM Q.tag");
            case 2 -> dice.pick("P.id < Q.id", "P.a < Q.a", "P.b >= Q.a", "P.c <= Q.c");
            case 3 -> "(%s OR %s)".formatted(band(), filter());
            case 4 -> "(%s OR %s)".formatted(band(), band());
            case 5 -> "NOT (%s)".formatted(band());
            case 6 -> "(%s AND Q.tag > 3 OR P.tag < 5 AND Q.tag < 6)".formatted(filter());
            case 7 -> "(P.tag + Q.tag) % 3 <> 0";
            case 8 -> "(P.b = Q.b OR P.c = Q.c)";
            default -> "coalesce(%s, P.tag > 4)".formatted(band());
        };
    }

    private String difference(Measure measure) {
        Supplier<String> distance = () -> measure.difference().apply(dice.chance(0.1) ? 0 : dice.between(1, 20));
        var d = distance.get();
        return switch (dice.between(0, measure.hasRatios() ? 9 : 7)) {
            case 0, 1 -> above("q", "p") + " AND " + above("p + " + d, "q");
            case 2 -> "q BETWEEN p - %s AND p + %s".formatted(d, distance.get());
            case 3 -> above("p + " + d, "q");
            case 4 -> above("p", "q - " + d) + " AND " + above("q", "p");
            case 5 -> above("q", "p + " + d);
            case 6 -> above("p + " + d, "q - " + distance.get()) + " AND NOT (q < p)";
            case 7 -> dice.chance(0.2) ? "q = p + " + d : gap(measure, d) + " AND " + above("q", "p");
            case 8 -> above(d, "abs(q - p)");
            default -> dice.pick("p - q BETWEEN 0 AND " + d, above(d + " - p", "-q"), above(d, "p + q"));
        };
    }

    private String gap(Measure measure, String distance) {
        if (distance.endsWith("MONTH")) return above("p + " + distance, "q");
        return above(distance, measure.types().equals(List.of(Type.DATE)) ? "datediff(q, p)" : "q - p");
    }

    private String ratio() {
        var r = dice.pick("0.5", "0.9", "0.95", "0.333", "5e-1", "9e-1", "(1 - 0.25)", "0", "(-1)", "(-0.5)");
        return switch (dice.between(0, 8)) {
            case 0, 1 -> "q BETWEEN p * %s AND p".formatted(r);
            case 2 -> "q BETWEEN %s * p AND p * %s".formatted(r, dice.pick("1.1", "2", "15e-1"));
            case 3 -> above("100 * q", dice.pick("90", "50") + " * p") + " AND " + above("p", "q");
            case 4 -> above("q", "p / " + dice.pick("2", "3", "1.5", "(-2)")) + " AND " + above("p * 2", "q");
            case 5 -> "p <> 0 AND q / p BETWEEN %s AND 1".formatted(r);
            case 6 -> above("p * " + dice.pick("0.1", "0.5"), "p - q") + " AND " + above("p", "q");
            case 7 -> above("q", "p * " + r + " - 1") + " AND " + above("p + 1", "q");
            default -> above(dice.pick("q", "CAST(q AS DOUBLE)", "round(q)", "floor(q)"), "p * " + r);
        };
    }

    private String above(String greater, String lesser) {
        return compare(greater, dice.pick(">", ">=", ">="), lesser);
    }

    private String compare(String left, String operator, String right) {
        var flipped = (operator.startsWith("<") ? ">" : "<") + operator.substring(1);
        return dice.chance(0.7) ? left + " " + operator + " " + right : right + " " + flipped + " " + left;
    }
}
