package hypercube.core.plan;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Variables that look alike from within a set of atoms over one source, as those of a ring do. Hashed alike, they make
 * several points of the grid need the same tiles, and one cell serves all those points.
 *
 * <p>Points are grouped by the tiles that they really need, so a symmetry that is only apparent costs nothing.
 */
record FoldSymmetry(long core, List<Integer> variables) {

    /** For each source: all its atoms, and its atoms without those that only hang off the symmetric core. */
    static List<FoldSymmetry> of(JoinQuery query) {
        return query.atoms().stream()
                .mapToLong(atom -> query.readers(atom.source()))
                .distinct()
                .flatMap(atoms -> Arrays.stream(new long[] {atoms, withoutTails(query, atoms)}))
                .filter(core -> Long.bitCount(core) > 1)
                .distinct()
                .mapToObj(core -> new FoldSymmetry(core, alike(query, core)))
                .filter(symmetry -> !symmetry.variables.isEmpty())
                .toList();
    }

    /** Those of the variables that join the core to itself. The others only lead to lookups. */
    List<Integer> inner(JoinQuery query) {
        return variables.stream()
                .filter(variable -> Long.bitCount(query.holders(variable) & core) > 1)
                .toList();
    }

    private static long withoutTails(JoinQuery query, long atoms) {
        long kept = JoinQuery.setOf(IntStream.of(JoinQuery.members(atoms))
                .filter(atom -> query.atom(atom).keys().stream()
                                .filter(key -> Long.bitCount(query.holders(key.variable()) & atoms) > 1)
                                .count()
                        > 1));
        return kept == atoms ? kept : withoutTails(query, kept);
    }

    /** Colour refinement: a variable's colour is the columns that hold it, and the colours of the keys beside them. */
    private static List<Integer> alike(JoinQuery query, long core) {
        int[] colours = new int[query.variables().size()];
        int[] held = IntStream.range(0, colours.length)
                .filter(variable -> (query.holders(variable) & core) != 0)
                .toArray();
        for (int known = 0; ; ) {
            Map<List<String>, Integer> palette = new HashMap<>();
            int[] next = new int[colours.length];
            for (int variable : held) {
                List<String> view = new ArrayList<>();
                for (int atom : JoinQuery.members(query.holders(variable) & core)) {
                    view.add(query.atom(atom).column(variable) + " in " + colours(query.atom(atom), colours));
                }
                view.sort(null);
                next[variable] = palette.computeIfAbsent(view, fresh -> palette.size());
            }
            System.arraycopy(next, 0, colours, 0, next.length);
            if (palette.size() <= known) {
                break;
            }
            known = palette.size();
        }
        return IntStream.of(held)
                .filter(variable ->
                        IntStream.of(held).anyMatch(other -> other != variable && colours[other] == colours[variable]))
                .boxed()
                .toList();
    }

    private static List<String> colours(Atom atom, int[] colours) {
        return atom.keys().stream()
                .map(key -> key.column() + ":" + colours[key.variable()])
                .sorted()
                .toList();
    }
}
