package hypercube.core.join;

/** One atom as the loops see it: the shape of its index, and the index of the region in hand. */
final class Trie {
    final int atom;
    final Shape shape;
    Index index;

    Trie(int atom, Shape shape) {
        this.atom = atom;
        this.shape = shape;
    }

    Reading reading(Shape.Lane lane) {
        return new Reading(this, shape.lanes().indexOf(lane));
    }
}
