package hypercube.core.join;

/** One atom as the loops see it: the schema of its index, and the index of the region in hand. */
final class AtomTrie {
    final int atom;
    final IndexSchema schema;
    TrieIndex index;

    AtomTrie(int atom, IndexSchema schema) {
        this.atom = atom;
        this.schema = schema;
    }

    TupleValue value(IndexSchema.IndexColumn indexColumn) {
        return new TupleValue(this, schema.indexColumns().indexOf(indexColumn));
    }
}
