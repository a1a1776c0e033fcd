package hypercube.spark.fuzz;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A block of inner joins.
 *
 * @param keys the equalities
 * @param tests every other condition
 */
record Join(List<Atom> atoms, List<String> keys, List<String> tests, Spelling spelling) {
    /** The last digit of a number or a date. */
    private static final Pattern CONSTANT = Pattern.compile("[1-9](?![\\w.:-])");

    enum Spelling {
        JOIN_ON,
        COMMAS,
        KEYS_ON_TESTS_WHERE
    }

    /**
     * A table or a subquery with a table's columns.
     *
     * @param rounds the join shuffles that must end before this input is known
     */
    record Atom(String alias, String source, int rounds) {
        boolean isIn(String sql) {
            return sql.contains(alias + ".");
        }

        String sql() {
            return source + " " + alias;
        }
    }

    /** From FROM to the end of WHERE. */
    String sql() {
        var where = new ArrayList<>(spelling == Spelling.JOIN_ON ? List.<String>of() : tests);
        var waiting = new ArrayList<>(keys);
        if (spelling == Spelling.JOIN_ON) waiting.addAll(tests);
        var sql = new StringBuilder("FROM " + atoms.get(0).sql());
        for (int next = 1; next < atoms.size(); next++) {
            var later = atoms.subList(next + 1, atoms.size());
            var ready = waiting.stream()
                    .filter(condition -> later.stream().noneMatch(atom -> atom.isIn(condition)))
                    .toList();
            var atom = atoms.get(next).sql();
            if (spelling == Spelling.COMMAS) {
                sql.append(", ").append(atom);
            } else if (ready.isEmpty()) {
                sql.append("\nCROSS JOIN ").append(atom);
            } else {
                sql.append("\nJOIN ").append(atom).append(" ON ").append(String.join(" AND ", ready));
                waiting.removeAll(ready);
            }
        }
        where.addAll(0, waiting);
        return where.isEmpty() ? sql.toString() : sql + "\nWHERE " + String.join("\n  AND ", where);
    }

    /** The same join with some other constants in its tests, as another analyst would write it. */
    Join relative(Dice dice) {
        var changed = tests.stream()
                .map(test -> CONSTANT.matcher(test).replaceAll(constant -> {
                    int digit = Integer.parseInt(constant.group());
                    return "" + (dice.chance(0.4) ? digit : Math.max(1, Math.min(9, digit + dice.between(-3, 3))));
                }))
                .toList();
        return withConditions(keys, changed);
    }

    int rounds() {
        return 1 + atoms.stream().mapToInt(Atom::rounds).max().orElseThrow();
    }

    /** Whether some of the atoms are tied to the rest by no equality. */
    boolean isProduct() {
        var tied = new HashSet<>(atoms.subList(0, 1));
        for (int pass = 1; pass < atoms.size(); pass++) {
            for (String key : keys) {
                var ends = atoms.stream().filter(atom -> atom.isIn(key)).toList();
                if (ends.stream().anyMatch(tied::contains)) tied.addAll(ends);
            }
        }
        return tied.size() < atoms.size();
    }

    Join withConditions(List<String> keys, List<String> tests) {
        return new Join(atoms, keys, tests, spelling);
    }

    Join without(Atom gone) {
        return new Join(
                atoms.stream().filter(atom -> atom != gone).toList(),
                keys.stream().filter(key -> !gone.isIn(key)).toList(),
                tests.stream().filter(test -> !gone.isIn(test)).toList(),
                spelling);
    }

    /** Each condition over all pairs of rows. If one of these raises an error, so may some order of joining. */
    Stream<String> conditionsAlone() {
        return Stream.concat(keys.stream(), tests.stream()).map(condition -> {
            var sources = atoms.stream().filter(atom -> atom.isIn(condition)).map(Atom::sql);
            return "SELECT count(%s) FROM %s".formatted(condition, String.join(", ", sources.toList()));
        });
    }
}
