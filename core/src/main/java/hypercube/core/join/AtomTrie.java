package hypercube.core.join;

/** One atom as the loops see it: the order of its rows, and the index of the region in hand. */
final class AtomTrie {
    final int atom;
    final RowOrder order;
    TrieIndex index;

    AtomTrie(int atom, RowOrder order) {
        this.atom = atom;
        this.order = order;
    }

    /** The key that orders the rows at this depth. */
    TupleValue key(int level) {
        return new TupleValue(this, order.sorted().get(level), TupleValue.Kind.KEY);
    }
}
