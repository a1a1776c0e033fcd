package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.stats.AtomStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Plans the grid for a join like {@code transfers(a,b) transfers(b,c) transfers(c,a)}, from table sizes alone. */
public final class SizeOnlyPlanner {
    private static final int MAX_WORKERS = 1_000_000;
    private static final Pattern ATOM =
            Pattern.compile("\\G[\\s,]*([\\w.]+)\\s*\\((\\s*\\w+\\s*(?:,\\s*\\w+\\s*)*)\\)");

    private final JoinQuery query;
    private final List<String> tables;
    private final int workers;
    private final ShareAssignment textbook;
    private final ShareAssignment best;
    private final FractionalShares fractional;

    /** @throws IllegalArgumentException if the atoms cannot be read, or a table has no size */
    public static SizeOnlyPlanner of(String atoms, Map<String, Double> rows, int workers) {
        require(workers >= 1 && workers <= MAX_WORKERS, "Workers must be from 1 to %,d, not %d", MAX_WORKERS, workers);
        List<String> tables = new ArrayList<>();
        JoinQuery query = read(atoms, tables);
        for (String table : tables) {
            require(rows.containsKey(table), "Table %s has no size; give it with --rows %s=N", table, table);
            double size = rows.get(table);
            require(size >= 0 && size < 1e18, "Table %s cannot have %s rows", table, size);
        }
        rows.keySet()
                .forEach(table -> require(tables.contains(table), "The join has no table %s, only %s", table, tables));
        var profiles = query.atoms().stream()
                .map(atom -> AtomStatistics.ofSize(rows.get(tables.get(atom.source()))))
                .toList();
        return new SizeOnlyPlanner(new RelationStatistics(query, profiles), tables, workers);
    }

    private SizeOnlyPlanner(RelationStatistics statistics, List<String> tables, int workers) {
        this.query = statistics.query();
        this.tables = tables;
        this.workers = workers;
        var schemes = new GridSchemeEnumerator(statistics, List.of());
        this.textbook = ShareSearch.best(statistics, schemes.separate(), workers);
        List<ShareAssignment> all = new ArrayList<>(List.of(textbook));
        Stream.concat(schemes.folded().stream(), schemes.merged(textbook).stream())
                .forEach(scheme -> all.add(ShareSearch.best(statistics, scheme, workers)));
        all.sort(Comparator.comparingDouble(ShareAssignment::load));
        this.best = FinerFold.ofFirstFold(all, workers)
                .filter(packed -> packed.load() < all.get(0).load())
                .orElse(all.get(0));
        this.fractional = FractionalShares.of(statistics, workers);
    }

    /** The figures under the names that JSON output gives them. */
    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("cells", best.cells());
        fields.put("shares", shares());
        fields.put("estimated_rows", Math.round(best.rows()));
        fields.put("estimated_worker_rows_max", (long) Math.rint(best.load() * (1 - 1e-15)));
        fields.put("textbook_rows", Math.round(textbook.rows()));
        fields.put("idle_workers", workers - best.cells());
        fields.put("copies", copies());
        fields.put("fractional_shares", fractionalShares());
        fields.put("fractional_worker_rows", Math.round(fractional.load()));
        return fields;
    }

    public String text() {
        var text = new StringBuilder();
        boolean folded = best.scheme().atomGroups().size() < query.size();
        text.append("%,d cells for %,d workers, %,d idle%s%n"
                .formatted(best.cells(), workers, workers - best.cells(), folded ? "; the self-join is folded" : ""));
        shares().forEach((variable, share) -> text.append("  share %,5d  %s (fractional, unfolded: %.2f)%n"
                .formatted(share, variable, fractionalShares().get(variable))));
        copies().forEach((table, copies) ->
                text.append("  %,11.1f  copies of each row of %s%n".formatted(copies, table)));
        String line = "%-19s %,20.0f rows shuffled, %,17.0f to the busiest worker%n";
        text.append(line.formatted("This plan", best.rows(), best.load()));
        text.append(line.formatted("Textbook cube", textbook.rows(), textbook.load()));
        text.append(line.formatted("Fractional optimum", fractional.load() * workers, fractional.load()));
        return text.toString();
    }

    private Map<String, Integer> shares() {
        Map<String, Integer> shares = new LinkedHashMap<>();
        query.variables().forEach(variable -> shares.put(variable, 1));
        for (int dimension = 0; dimension < best.shares().length; dimension++) {
            for (String name : best.scheme().dimensions().get(dimension).names(query)) {
                shares.put(name, best.shares()[dimension]);
            }
        }
        return shares;
    }

    private Map<String, Double> fractionalShares() {
        Map<String, Double> shares = new LinkedHashMap<>();
        for (String variable : query.variables()) {
            shares.put(variable, Math.round(100 * fractional.shares()[shares.size()]) / 100.0);
        }
        return shares;
    }

    private Map<String, Double> copies() {
        Map<String, Double> copies = new LinkedHashMap<>();
        best.atomGroups().forEach(atomGroup -> {
            long atoms = best.atoms(atomGroup);
            String table =
                    tables.get(query.atom(Long.numberOfTrailingZeros(atoms)).source());
            copies.merge(
                    table, best.rows(atomGroup) / Math.max(1, best.statistics().rows(atoms)), Double::sum);
        });
        copies.replaceAll((table, count) -> Math.round(100 * count) / 100.0);
        return copies;
    }

    private static JoinQuery read(String text, List<String> tables) {
        List<String> variables = new ArrayList<>();
        List<Atom> atoms = new ArrayList<>();
        Matcher match = ATOM.matcher(text);
        int end = 0;
        while (match.find()) {
            List<String> names =
                    Arrays.stream(match.group(2).split(",")).map(String::strip).toList();
            var keys = IntStream.range(0, names.size())
                    .filter(column -> names.indexOf(names.get(column)) == column)
                    .mapToObj(column -> new Atom.Key(number(variables, names.get(column)), column))
                    .toList();
            atoms.add(new Atom(match.group(1), number(tables, match.group(1)), keys, List.of(), false));
            end = match.end();
        }
        require(
                !atoms.isEmpty() && text.substring(end).isBlank(),
                "Cannot read the join at '%s'; write it as transfers(a,b) transfers(b,c)",
                text.substring(end).strip());
        require(atoms.size() <= JoinQuery.MAX_ATOMS, "One round joins at most %d tables", JoinQuery.MAX_ATOMS);
        return new JoinQuery(atoms, variables, List.of(), List.of());
    }

    private static int number(List<String> known, String name) {
        if (!known.contains(name)) {
            known.add(name);
        }
        return known.indexOf(name);
    }

    private static void require(boolean condition, String message, Object... values) {
        if (!condition) {
            throw new IllegalArgumentException(message.formatted(values));
        }
    }
}
