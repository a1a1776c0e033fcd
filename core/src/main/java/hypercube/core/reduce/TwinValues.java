package hypercube.core.reduce;

import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.PackedColumn;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.TwinIndex;
import hypercube.core.reduce.TwinInbox.Section;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.TileBlock;
import hypercube.core.tile.TileBlockReader;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Carries a column of words from the shards of one copy to their twins in another. Its messages are framed as
 * {@link TwinMessages} are, and a section is a block of the values of all the rows that two shards share.
 */
final class TwinValues {
    private static final int[] ONLY_COLUMN = {0};

    private TwinValues() {}

    static void send(int shard, PackedColumn values, TwinIndex twins, ShardAssignment assignment, TwinOutbox outbox) {
        var writer = new TileBlockWriter();
        var message = new ByteWriter();
        for (int target = 0; target < assignment.shards(); target++) {
            int[] rows = twins.rowsSharedWith(target);
            if (rows.length > 0) {
                var own = new ColumnarRows(rows.length, new WordColumn[] {values.gather(rows, 0, rows.length)});
                int[] all = IntStream.range(0, rows.length).toArray();
                byte[] block = writer.write(0, own, ONLY_COLUMN, all, new long[rows.length], 0, rows.length);
                message.clear().number(0).number(shard);
                message.number(block.length).number(assignment.place(target)).append(block);
                outbox.add(assignment.owner(target), message.number(0));
            }
        }
    }

    /** @param sections all that the step has brought this shard. They must name each of its rows */
    static WordColumn receive(int shardRows, TwinIndex twins, List<Section> sections) {
        long[] words = new long[shardRows];
        boolean[] nulls = null;
        int received = 0;
        for (Section section : sections) {
            int[] rows = twins.rowsSharedWith(section.shard());
            var block = TileBlock.of(section.part(), section.offset());
            WordColumn values =
                    TileBlockReader.read(List.of(block), ONLY_COLUMN, 0).columns()[0];
            nulls = nulls == null && values.nulls() != null ? new boolean[shardRows] : nulls;
            for (int at = 0; at < rows.length; at++) {
                words[rows[at]] = values.words()[at];
            }
            for (int at = 0; values.nulls() != null && at < rows.length; at++) {
                nulls[rows[at]] = values.nulls()[at];
            }
            received += block.header().rows();
        }
        if (received != shardRows) {
            throw new IllegalStateException("A shard of %d rows got %d values".formatted(shardRows, received));
        }
        return new WordColumn(words, nulls, null);
    }
}
