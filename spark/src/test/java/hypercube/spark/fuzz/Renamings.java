package hypercube.spark.fuzz;

import static hypercube.spark.fuzz.Expressions.columns;
import static hypercube.spark.fuzz.Syntax.subquery;
import static java.util.stream.Collectors.joining;

import java.util.List;

/**
 * Draws {@link Relations} in which names and things are not one to one: a column has two names, the columns of two
 * inputs have one, or a view's name stands for a subplan that may be read twice.
 */
record Renamings(Relations relations) {
    Syntax over(Syntax input) {
        return switch (relations.dice().between(0, 6)) {
            case 0 -> underTwoNames(input);
            case 1, 2, 3 -> joinedByName(input);
            case 4 -> view(input);
            default -> readTwice(view(input));
        };
    }

    Syntax underTwoNames(Syntax input) {
        var dice = relations.dice();
        return subquery(
                "SELECT $, $, t.c, $, t.tag FROM $ t",
                dice.chance(0.8) ? "t.id" : "t.tag AS id",
                dice.pick("t.a, t.a AS b", "t.b AS a, t.b"),
                dice.pick("t.x, t.y", "t.x, t.x AS y"),
                input);
    }

    /** The other inputs have only the columns that they are joined by, and one of their own. */
    private Syntax joinedByName(Syntax input) {
        var dice = relations.dice();
        boolean twice = dice.chance(0.5);
        return subquery(
                "SELECT id, a, b, c, $ AS x, v1 AS y, tag FROM (SELECT $ FROM $ t) t$$",
                twice ? "v2" : "x",
                columns("t"),
                input,
                joinByName("v1"),
                twice ? joinByName("v2") : Syntax.NOTHING);
    }

    private Syntax joinByName(String own) {
        var dice = relations.dice();
        var keys = dice.pick(List.of(List.of("a"), List.of("b"), List.of("id"), List.of("a", "b")));
        var values = keys.stream()
                .map(key -> "u.%s AS %s".formatted(key.equals("id") ? key : dice.pick("a", "b"), key))
                .collect(joining(", "));
        var other = Syntax.of(
                "(SELECT $, u.y AS $ FROM $ u) by_$",
                values,
                own,
                relations.inner().any(),
                own);
        var kind = dice.chance(0.7) ? "INNER" : dice.pick("LEFT", "RIGHT", "FULL");
        return dice.chance(0.4)
                ? Syntax.of("\nNATURAL $ JOIN $", kind, other)
                : Syntax.of("\n$ JOIN $ USING ($)", kind, other, String.join(", ", keys));
    }

    private Syntax view(Syntax input) {
        return Syntax.view("SELECT $ FROM $ t", columns("t"), input);
    }

    private Syntax readTwice(Syntax view) {
        return switch (relations.dice().between(0, 3)) {
            case 0 -> relations.setOperation(view, view);
            case 1 ->
                subquery(
                        "SELECT * FROM $ t WHERE t.$ = (SELECT max(u.tag) FROM $ u)",
                        view,
                        relations.dice().pick("tag", "id"),
                        view);
            default -> relations.inner().block(() -> view);
        };
    }
}
