package hypercube.core.layout;

import java.io.Serializable;

/**
 * Some of a shard's keys. A reader that needs each key whole takes the ordinary keys of its own shards, or one heavy key
 * from all of them.
 *
 * @param heavyKey the place of one among the layout's heavy keys, or a negative number for the constants
 */
public record KeySelection(int heavyKey) implements Serializable {
    public static final KeySelection HEAVY = new KeySelection(-3);
    public static final KeySelection ALL = new KeySelection(-2);
    public static final KeySelection ORDINARY = new KeySelection(-1);

    /** The first of their rows. */
    public int start(KeyGroups groups) {
        return equals(ALL) || equals(ORDINARY) ? 0 : groups.start(groups.ordinary() + Math.max(0, heavyKey));
    }

    /** One beyond the last. */
    public int end(KeyGroups groups) {
        return groups.start(groups.ordinary() + (equals(ALL) || equals(HEAVY) ? groups.heavy() : heavyKey + 1));
    }
}
