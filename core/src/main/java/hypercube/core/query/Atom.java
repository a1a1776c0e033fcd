package hypercube.core.query;

import java.io.Serializable;
import java.util.List;

/**
 * One use of a table in a join.
 *
 * @param source atoms with the same source read the same rows, and number their columns alike
 * @param keys each has a column of its own, since the grid and the statistics find a key by its column
 * @param columns all that the cell needs, keys included
 * @param listed whether the output shows any of its columns; if not, its rows need only be counted
 */
public record Atom(String name, int source, List<Key> keys, List<Integer> columns, boolean listed)
        implements Serializable {

    public Atom {
        if (keys.stream().map(Key::column).distinct().count() < keys.size()) {
            throw new IllegalArgumentException("Two keys of %s have one column: %s".formatted(name, keys));
        }
    }

    /**
     * A variable, and the column that holds it as one word that is never null. Where the value is too wide for that,
     * the word is its hash, and a condition confirms the match.
     */
    public record Key(int variable, int column) implements Serializable {}

    public boolean holds(int variable) {
        return position(variable) >= 0;
    }

    /** The variable's place among the keys, or -1. */
    public int position(int variable) {
        for (int position = 0; position < keys.size(); position++) {
            if (keys.get(position).variable() == variable) {
                return position;
            }
        }
        return -1;
    }

    public int column(int variable) {
        return keys.get(position(variable)).column();
    }
}
