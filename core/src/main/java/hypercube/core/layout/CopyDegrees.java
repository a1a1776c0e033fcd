package hypercube.core.layout;

import java.io.Serializable;

/**
 * How the rows of some shards of a copy are spread over its key. It is read from their indexes, and from no row.
 *
 * @param ordinary the keys that each lie in one shard
 * @param heavy those that lie in all
 */
public record CopyDegrees(KeyDegrees ordinary, KeyDegrees heavy, KeySketch sketch) implements Serializable {
    private static final int BUCKETS = 4096;

    /** Of the shards that one member holds. */
    public static CopyDegrees of(LocalLayout layout, int table, int copy) {
        long[] rows = new long[BUCKETS];
        long[] largest = new long[BUCKETS];
        long[] heavyRows = new long[BUCKETS];
        long[] heavyKeys = layout.spec().heavyKeys();
        var sketch = new KeySketch.Builder();
        return layout.reading(() -> {
            for (int place = 0; place < layout.places(); place++) {
                KeyGroups groups = layout.shard(table, copy, place).groups();
                for (int group = 0; group < groups.ordinary(); group++) {
                    int bucket = KeyDegrees.bucketOf(groups.key(group), BUCKETS);
                    int degree = groups.end(group) - groups.start(group);
                    rows[bucket] += degree;
                    sketch.add(groups.key(group), degree);
                    largest[bucket] = Math.max(largest[bucket], degree);
                }
                for (int key = 0, group = groups.ordinary(); key < heavyKeys.length; key++, group++) {
                    heavyRows[KeyDegrees.bucketOf(heavyKeys[key], BUCKETS)] += groups.end(group) - groups.start(group);
                }
            }
            return new CopyDegrees(
                    KeyDegrees.counted(rows, largest), KeyDegrees.counted(heavyRows, heavyRows), sketch.build());
        });
    }

    /** Of these shards and the other's. */
    public CopyDegrees and(CopyDegrees other) {
        return new CopyDegrees(ordinary.beside(other.ordinary), heavy.plus(other.heavy), sketch.and(other.sketch));
    }

    public KeyDegrees all() {
        return ordinary.beside(heavy);
    }
}
