package hypercube.core.query;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A block of inner joins. Sets of atoms are bit masks, so a block has at most 64 of them.
 *
 * @param variables their names; an atom refers to one by its index here
 * @param bounds what the conditions imply about numbers, loosely; they speed the join up and never decide it
 */
public record JoinQuery(
        List<Atom> atoms, List<String> variables, List<Condition> conditions, List<InequalityBound> bounds)
        implements Serializable {
    public static final int MAX_ATOMS = Long.SIZE;

    /**
     * A test that spans atoms, which the host evaluates.
     *
     * @param late whether the bounds say nearly all of it, so that it need only confirm finished tuples
     */
    public record Condition(long atoms, List<AtomColumn> columns, boolean late) implements Serializable {
        /** @param columns all that it reads */
        public static Condition on(List<AtomColumn> columns, boolean late) {
            return new Condition(setOf(columns.stream().mapToInt(AtomColumn::atom)), List.copyOf(columns), late);
        }
    }

    public Atom atom(int index) {
        return atoms.get(index);
    }

    public int size() {
        return atoms.size();
    }

    public long allAtoms() {
        return -1L >>> (Long.SIZE - size());
    }

    /** The atoms that hold a variable. */
    public long holders(int variable) {
        long holders = 0;
        for (int atom = 0; atom < size(); atom++) {
            holders |= atom(atom).holds(variable) ? 1L << atom : 0;
        }
        return holders;
    }

    /** The atoms that read a source. */
    public long readers(int source) {
        return setOf(IntStream.range(0, size()).filter(atom -> atom(atom).source() == source));
    }

    public JoinQuery withBounds(List<InequalityBound> others) {
        return new JoinQuery(atoms, variables, conditions, others);
    }

    /** The members of a set of atoms, in order. */
    public static int[] members(long atoms) {
        int[] members = new int[Long.bitCount(atoms)];
        for (int i = 0; atoms != 0; atoms &= atoms - 1) {
            members[i++] = Long.numberOfTrailingZeros(atoms);
        }
        return members;
    }

    public static long setOf(IntStream atoms) {
        return atoms.mapToLong(atom -> 1L << atom).reduce(0, (left, right) -> left | right);
    }

    public static boolean has(long atoms, int atom) {
        return (atoms >>> atom & 1) != 0;
    }
}
