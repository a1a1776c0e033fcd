package hypercube.core.vector.keys;

import hypercube.core.tile.WordHash;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.spill.SpilledRows;
import java.util.List;
import java.util.stream.Stream;

/** Deals rows out to scratch files by their keys, the same way in every process. Each file keeps the rows' order. */
public final class SpilledPartitions implements AutoCloseable {
    public static final int COUNT = 16;

    private final KeyColumns keys;
    private final int depth;
    private final List<SpilledRows> partitions;

    /** @param depth how often these rows have been dealt out before. Each depth has a hash of its own */
    public SpilledPartitions(List<ValueKind> kinds, KeyColumns keys, int depth, OperatorContext context) {
        this.keys = keys;
        this.depth = depth;
        this.partitions = Stream.generate(() -> new SpilledRows(kinds, context))
                .limit(COUNT)
                .toList();
    }

    public void add(RowBatch batch) {
        long[] hashes = KeyHasher.hash(keys.kinds(), keys.values(batch), batch.size(), ~depth);
        int[] rows = new int[batch.size()];
        for (int partition = 0; partition < COUNT; partition++) {
            int count = 0;
            for (int row = 0; row < hashes.length; row++) {
                rows[count] = row;
                count += WordHash.range(hashes[row], COUNT) == partition ? 1 : 0;
            }
            partitions.get(partition).addPicked(batch, rows, count);
        }
    }

    /** Writes the rows that still wait in memory. */
    public void finish() {
        partitions.forEach(SpilledRows::finish);
    }

    public SpilledRows partition(int partition) {
        return partitions.get(partition);
    }

    /** Deletes the files that are left. */
    @Override
    public void close() {
        partitions.forEach(SpilledRows::close);
    }
}
