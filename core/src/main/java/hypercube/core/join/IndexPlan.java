package hypercube.core.join;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.tile.BlockCursor;
import hypercube.core.tile.TileRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says which index a join order needs for each atom. Atoms that have the same rows in the same order share one. */
final class IndexPlan {
    final int first;

    private final JoinQuery query;
    private final JoinOrder order;
    private final List<RowOrder> rowOrders;
    /** By an atom and the atoms that have the same rows. */
    private final Map<List<Long>, IndexSchema.Contents> known = new HashMap<>();

    IndexPlan(JoinQuery query, JoinOrder order) {
        this.query = query;
        this.order = order;
        this.first = ((JoinOrder.Scan) order.steps().get(0)).atom();
        this.rowOrders = IntStream.range(0, query.size())
                .mapToObj(atom -> atom == first ? orderOfFirst() : orderOfLater(atom))
                .toList();
    }

    RowOrder rowOrder(int atom) {
        return rowOrders.get(atom);
    }

    IndexSchema schema(int atom, TileRows rows, boolean mayWiden) {
        long served = rows.servedAtoms() & (mayWiden ? query.allAtoms() : withColumnsOf(atom));
        return new IndexSchema(
                rows, known.computeIfAbsent(List.of((long) atom, served), none -> contents(atom, served)));
    }

    private long withColumnsOf(int atom) {
        Set<Integer> columns = Set.copyOf(query.atom(atom).columns());
        return JoinQuery.setOf(IntStream.range(0, query.size())
                .filter(other -> Set.copyOf(query.atom(other).columns()).equals(columns)));
    }

    private IndexSchema.Contents contents(int atom, long served) {
        boolean hasAll = JoinQuery.has(served, atom);
        int[] alike = JoinQuery.members(hasAll ? served : 1L << atom);
        RowOrder shared = sharedOrder(atom, alike);
        int[] sharers = IntStream.of(alike)
                .filter(other -> sharedOrder(other, alike).equals(shared))
                .toArray();
        return new IndexSchema.Contents(
                hasAll ? BlockCursor.EVERY_ATOM : atom,
                shared,
                union(sharers, sharer -> query.atom(sharer).columns().stream()),
                union(sharers, this::intersected));
    }

    /** The first atom makes do with the order of another that has the same rows, if it can. */
    private RowOrder sharedOrder(int atom, int[] alike) {
        return IntStream.of(alike)
                .mapToObj(this::rowOrder)
                .filter(other -> atom == first && other.canStandFor(rowOrder(first)))
                .findFirst()
                .orElse(rowOrder(atom));
    }

    private static List<Integer> union(int[] atoms, IntFunction<Stream<Integer>> columns) {
        return IntStream.of(atoms)
                .boxed()
                .flatMap(columns::apply)
                .distinct()
                .sorted()
                .toList();
    }

    private Stream<Integer> intersected(int atom) {
        return order.steps().stream()
                .flatMap(step -> step instanceof JoinOrder.Intersect intersect && JoinQuery.has(intersect.atoms(), atom)
                        ? Stream.of(query.atom(atom).column(intersect.variable()))
                        : Stream.empty());
    }

    private RowOrder orderOfFirst() {
        Atom atom = query.atom(first);
        List<Integer> binds = ((JoinOrder.Scan) order.steps().get(0)).binds();
        int hashed = binds.isEmpty() ? RowOrder.NO_COLUMN : atom.column(binds.get(0));
        List<Integer> sorted = order.partitioner().grouped() ? List.of(hashed) : List.of();
        return new RowOrder(hashed, sorted, sorted.size(), false, atom.columns(), order.partitioner());
    }

    private RowOrder orderOfLater(int atom) {
        List<Integer> sorted = new ArrayList<>();
        JoinOrder.Scan seeking = null;
        for (JoinOrder.Step step : order.steps()) {
            if (step instanceof JoinOrder.Narrow narrow && narrow.atom() == atom) {
                sorted.add(query.atom(atom).column(narrow.variable()));
            } else if (step instanceof JoinOrder.Intersect intersect && JoinQuery.has(intersect.atoms(), atom)) {
                sorted.add(query.atom(atom).column(intersect.variable()));
            } else if (step instanceof JoinOrder.Scan scan && scan.atom() == atom && scan.seek() != null) {
                seeking = scan;
            }
        }
        int keys = sorted.size();
        if (seeking != null) {
            sorted.add(seeking.seek().column());
        }
        boolean floating = seeking != null && seeking.seek().floating();
        return new RowOrder(keys == 0 ? RowOrder.NO_COLUMN : sorted.get(0), sorted, keys, floating, List.of(), null);
    }
}
