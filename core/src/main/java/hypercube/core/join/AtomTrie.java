package hypercube.core.join;

/** One atom as the loops see it: the shape of its index, and the index of the region in hand. */
final class AtomTrie {
    final int atom;
    final IndexSchema shape;
    TrieIndex index;

    AtomTrie(int atom, IndexSchema shape) {
        this.atom = atom;
        this.shape = shape;
    }

    TupleValue reading(IndexSchema.IndexColumn lane) {
        return new TupleValue(this, shape.lanes().indexOf(lane));
    }
}
