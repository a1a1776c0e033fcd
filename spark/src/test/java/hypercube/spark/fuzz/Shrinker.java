package hypercube.spark.fuzz;

import hypercube.spark.fuzz.Join.Atom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/** Takes from a failing case whatever its failure does not need. */
final class Shrinker {
    private static final int MOST_TRIES = 400;

    private final Predicate<Case> stillFails;
    private Case smallest;
    private int tries;

    private Shrinker(Case failing, Predicate<Case> stillFails) {
        this.smallest = failing;
        this.stillFails = stillFails;
    }

    static Case shrink(Case failing, Predicate<Case> stillFails) {
        var shrinker = new Shrinker(failing, stillFails);
        for (int pass = 0; pass < 2; pass++) {
            shrinker.shrinkSettings();
            if (failing.query() instanceof Query) shrinker.shrinkQuery();
            else shrinker.shrinkSyntax();
            shrinker.shrinkTables();
        }
        return shrinker.smallest;
    }

    private void shrinkSettings() {
        for (String name : List.copyOf(smallest.settings().keySet())) {
            Map<String, String> fewer = new TreeMap<>(smallest.settings());
            fewer.remove(name);
            adopt(new Case(smallest.database(), fewer, smallest.query()));
        }
    }

    private void shrinkQuery() {
        adopt(smallest.withQuery(new Query(join(), List.of("1"), Query.Form.LIST, Query.ALONE)));
        thin(query().columns(), 1, columns -> smallest.withQuery(query().withColumns(columns)));
        for (Atom atom : join().atoms()) {
            boolean needed =
                    join().atoms().size() == 2 || query().columns().stream().anyMatch(atom::isIn);
            if (!needed) adopt(with(join().without(atom)));
        }
        thin(join().tests(), 0, tests -> with(join().withConditions(join().keys(), tests)));
        thin(join().keys(), 0, keys -> with(join().withConditions(keys, join().tests())));
    }

    /** Goes once through the omissions. After one that is adopted, the next of the smaller tree has its place in the list. */
    private void shrinkSyntax() {
        for (int next = 0; tries < MOST_TRIES; ) {
            var nested = (NestedQuery) smallest.query();
            var candidate = nested.syntax().smaller().skip(next).findFirst();
            if (candidate.isEmpty()) return;
            if (!adopt(smallest.withQuery(nested.withSyntax(candidate.get())))) next++;
        }
    }

    private void shrinkTables() {
        for (int i = 0; i < smallest.database().tables().size(); i++) {
            int index = i;
            if (!smallest.query().reads(table(index))) continue;
            adopt(with(index, table(index).withStorage(Storage.RDD, 1)));
            thin(table(index).rows(), 1, rows -> with(index, table(index).withRows(rows)));
        }
    }

    /** Tries dropping halves of the items, then quarters, and so on down to each one. */
    private <T> void thin(List<T> items, int fewest, Function<List<T>, Case> caseWith) {
        for (int run = Integer.highestOneBit(items.size()); run > 0; run /= 2) {
            for (int start = 0; start < items.size(); ) {
                var fewer = new ArrayList<>(items);
                fewer.subList(start, Math.min(items.size(), start + run)).clear();
                if (fewer.size() >= fewest && adopt(caseWith.apply(fewer))) items = fewer;
                else start += run;
            }
        }
    }

    private boolean adopt(Case candidate) {
        boolean fails = tries++ < MOST_TRIES && stillFails.test(candidate);
        if (fails) smallest = candidate;
        return fails;
    }

    private Query query() {
        return (Query) smallest.query();
    }

    private Join join() {
        return query().join();
    }

    private Table table(int index) {
        return smallest.database().tables().get(index);
    }

    private Case with(Join join) {
        return smallest.withQuery(query().withJoin(join));
    }

    private Case with(int index, Table table) {
        var tables = new ArrayList<>(smallest.database().tables());
        tables.set(index, table);
        return new Case(smallest.database().withTables(tables), smallest.settings(), smallest.query());
    }
}
