package hypercube.core.layout;

import java.io.Serializable;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Some keys of one copy, outside of which no row passes a scan's filters. It only says where to look: a key may be a hash,
 * and a null has some word too, so the filters must still be applied.
 *
 * @param keys distinct and in ascending order
 */
public record KeySeek(int copy, List<Long> keys) implements Serializable {
    public KeySeek {
        keys = List.copyOf(keys.stream().distinct().sorted().toList());
    }

    /** Those that can hold any of the keys, in ascending order. A heavy key has rows in all. */
    public int[] shards(LayoutSpec spec) {
        return keys.stream().anyMatch(key -> spec.heavyIndex(key) >= 0)
                ? IntStream.range(0, spec.shards()).toArray()
                : keys.stream().mapToInt(spec::shardOf).distinct().sorted().toArray();
    }

    /** The keys' rows in one shard of the copy, in ascending order. A shard that can hold none is not read. */
    public int[] rows(LayoutSpec spec, int shard, KeyGroups groups) {
        return keys.stream()
                .mapToInt(key -> groupOf(key, spec, shard, groups))
                .filter(group -> group >= 0)
                .sorted()
                .flatMap(group -> IntStream.range(groups.start(group), groups.end(group)))
                .toArray();
    }

    private static int groupOf(long key, LayoutSpec spec, int shard, KeyGroups groups) {
        int heavy = spec.heavyIndex(key);
        if (heavy >= 0) {
            return groups.ordinary() + heavy;
        }
        return spec.shardOf(key) == shard ? groups.find(key) : -1;
    }
}
