package hypercube.spark.fuzz;

import hypercube.spark.fuzz.Join.Atom;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Draws blocks of inner joins. Most draws repeat one choice all round the graph, since symmetry is what folds. */
record Joins(Dice dice, Database database) {
    Join draw() {
        int count =
                Math.min(database.mostAtoms(), dice.chance(0.9) ? dice.pick(2, 3, 3, 3, 4, 4, 5) : dice.between(6, 14));
        var shape = Shape.draw(dice);
        var atoms = atoms(shape == Shape.DISCONNECTED ? Math.min(count, 4) : count);
        var order = dice.chance(0.8) ? atoms : dice.shuffled(atoms);
        return new Join(order, keys(shape, atoms), tests(atoms), dice.pick(Join.Spelling.values()));
    }

    String table() {
        return dice.pick(database.tables()).name();
    }

    String oneMoreTest(List<Atom> atoms) {
        var conditions = new Conditions(dice, database);
        return anywhere(dice.chance(0.5) ? conditions.filter() : conditions.band(), atoms);
    }

    private List<Atom> atoms(int count) {
        var usual = dice.chance(0.9) ? new Atom("", table(), 0) : subquery();
        double odd = dice.pick(0.0, 0.0, 0.3, 1.0);
        return IntStream.range(0, count)
                .mapToObj(i -> {
                    var input = !dice.chance(odd) ? usual : dice.chance(0.75) ? new Atom("", table(), 0) : subquery();
                    return new Atom("t" + i, input.source(), input.rounds());
                })
                .toList();
    }

    private Atom subquery() {
        var table = table();
        var filter = new Conditions(dice, database).filter().replace("P.", "");
        var twoHops = "SELECT u.id, u.a, v.b, v.c, u.x, v.y, (u.tag + v.tag) %% 10 AS tag FROM %s u JOIN %s v"
                        .formatted(table, table())
                + " ON u.id = v.id";
        boolean groups = database.isExact("a") && database.isExact("b") && database.isExact("c");
        boolean extremes = groups && database.isExact("x") && database.isExact("y");
        int kind = dice.between(0, extremes ? 10 : 7);
        var sql = switch (kind) {
            case 0, 1 -> "SELECT * FROM %s WHERE %s".formatted(table, filter);
            case 2 -> "SELECT id, b AS a, a AS b, c, x, y, 9 - tag AS tag FROM " + table;
            case 3 -> "SELECT * FROM %s WHERE %s UNION ALL SELECT * FROM %s".formatted(table, filter, table());
            case 4 -> twoHops;
            case 5 -> "SELECT * FROM %s ORDER BY id DESC LIMIT %d".formatted(table, 1 + database.mostRows() / 2);
            case 6 -> "SELECT id, a, b, c, x, y, count(*) OVER (PARTITION BY tag) % 10 AS tag FROM " + table;
            case 7 ->
                "SELECT id, a, b, c, x, y, 3 AS tag FROM %s WHERE id <= (SELECT max(id) - 1 FROM %s)"
                        .formatted(table, table());
            case 8 -> "SELECT DISTINCT * FROM " + table;
            case 9 -> grouped(table);
            default -> grouped("(" + twoHops + ")");
        };
        return new Atom("", "(" + sql + ")", kind == 10 ? 1 : 0);
    }

    private static String grouped(String source) {
        return "SELECT min(id) AS id, a, b, c, max(x) AS x, min(y) AS y, count(*) % 10 AS tag FROM " + source
                + " GROUP BY a, b, c";
    }

    private List<String> keys(Shape shape, List<Atom> atoms) {
        double nullSafe = dice.pick(0.0, 0.0, 0.0, 0.0, 0.4, 1.0);
        double computed = dice.pick(0.0, 0.0, 0.0, 0.0, 0.3, 1.0);
        var expression = dice.pick(database.keys().computed());
        Supplier<String> equals = () -> dice.chance(nullSafe) ? " IS NOT DISTINCT FROM " : " = ";
        var keys = new ArrayList<String>();
        for (var pair : shape.equalities(dice, atoms.size())) {
            var form = dice.chance(computed) ? expression : "$";
            var sides = dice.shuffled(pair);
            keys.add("(%s%s%s)"
                    .formatted(form.replace("$", sides.get(0)), equals.get(), form.replace("$", sides.get(1))));
        }
        if (dice.chance(0.2)) keys.addAll(along(atoms, () -> "(P.c" + equals.get() + "Q.c)"));
        if (dice.chance(0.04)) keys.addAll(along(atoms, () -> dice.pick("P.x = Q.x", "P.tag % 2 = Q.tag % 2")));
        return keys;
    }

    private List<String> tests(List<Atom> atoms) {
        var conditions = new Conditions(dice, database);
        var tests = new ArrayList<String>();
        if (dice.chance(0.25)) {
            var filter = conditions.filter();
            atoms.forEach(atom -> tests.add(bind(filter, atom, atom)));
        }
        while (dice.chance(0.35)) tests.add(anywhere(conditions.filter(), atoms));
        while (dice.chance(0.4)) tests.addAll(along(atoms, conditions::window));
        while (dice.chance(0.25)) tests.addAll(along(atoms, conditions::band));
        if (dice.chance(0.2)) tests.add(bind(conditions.band(), atoms.get(0), atoms.get(atoms.size() - 1)));
        while (dice.chance(0.2)) tests.add(anywhere(conditions.other(), atoms));
        if (atoms.size() > 2 && dice.chance(0.05)) tests.add("t0.tag + t1.tag " + dice.pick(">", "=") + " t2.tag");
        return tests;
    }

    /** One condition on every link of the chain t0, t1, ..., or on most of them; or a condition anywhere. */
    private List<String> along(List<Atom> atoms, Supplier<String> condition) {
        var usual = condition.get();
        if (dice.chance(0.3)) return List.of(anywhere(usual, atoms));
        double odd = dice.pick(0.0, 0.0, 0.4);
        return IntStream.range(1, atoms.size())
                .mapToObj(i -> bind(dice.chance(odd) ? condition.get() : usual, atoms.get(i - 1), atoms.get(i)))
                .toList();
    }

    private String anywhere(String condition, List<Atom> atoms) {
        var pair = dice.shuffled(atoms);
        return bind(condition, pair.get(0), pair.get(1));
    }

    private static String bind(String condition, Atom p, Atom q) {
        return condition.replace("P.", p.alias() + ".").replace("Q.", q.alias() + ".");
    }
}
