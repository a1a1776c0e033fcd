package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.TwinIndex;
import hypercube.core.tile.RowSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Carries an atom's live rows from the shards of one copy to their twins in another.
 *
 * <p>A shard sends each member one message, which has a section for each of that member's shards: the slots of the live
 * rows, and then their cycle masks if they have any. A message without any row is left out.
 */
final class TwinMessages {
    /** A message's header, a section's length and count, and the last word of its bitmap. */
    private static final int MOST_FRAMING_BYTES = 32;

    private TwinMessages() {}

    /**
     * A ceiling on what all the shards send for one transfer: a bit and a mask for each of the table's rows, and a
     * section for each pair of shards. A list of gaps is chosen only where it is no longer than the bitmap.
     */
    static long mostBytes(long tableRows, int shards) {
        return tableRows / Byte.SIZE + tableRows * Long.BYTES + (long) shards * shards * MOST_FRAMING_BYTES;
    }

    /** @param transfer tells the messages of one pass apart */
    static void send(
            int transfer,
            int shard,
            LiveRows live,
            TwinIndex twins,
            ShardAssignment assignment,
            ObjIntConsumer<byte[]> toMember) {
        if (live.count == 0) {
            return;
        }
        long[] slots = RowSets.none(twins.slots());
        for (int at = 0; at < live.bits.length; at++) {
            for (long word = live.bits[at]; word != 0; word &= word - 1) {
                RowSets.add(slots, twins.slot(at * Long.SIZE + Long.numberOfTrailingZeros(word)));
            }
        }
        int[] ranks = live.masks == null ? null : RowSets.ranks(slots);
        long[] masks = live.masks == null ? null : masksBySlot(live, twins, slots, ranks);

        var message = new ByteWriter();
        var section = new ByteWriter();
        for (int member = 0; member < assignment.members(); member++) {
            message.clear().number(transfer).number(shard).number(masks == null ? 0 : 1);
            boolean hasRows = false;
            for (int place = 0; place < assignment.count(member); place++) {
                int fromWord = twins.firstSlot(assignment.shard(member, place)) / Long.SIZE;
                int toWord = twins.firstSlot(assignment.shard(member, place) + 1) / Long.SIZE;
                int count = RowSetCodec.write(slots, fromWord, toWord, section.clear());
                for (int i = 0; masks != null && i < count; i++) {
                    section.word(masks[ranks[fromWord] + i]);
                }
                message.number(section.length()).append(section);
                hasRows |= count > 0;
            }
            if (hasRows) {
                toMember.accept(message.toArray(), member);
            }
        }
    }

    /** What all the messages of a pass say about the shard at this place. */
    static LiveRows receive(int transfer, int place, int shardRows, TwinIndex twins, List<byte[]> messages) {
        record Masked(int[] rows, ByteReader masks) {}
        long[] bits = RowSets.none(shardRows);
        List<Masked> masked = new ArrayList<>();
        for (byte[] message : messages) {
            var in = new ByteReader(message);
            if (in.smallNumber() != transfer) {
                continue;
            }
            int firstSlot = twins.firstSlot(in.smallNumber());
            boolean hasMasks = in.number() != 0;
            for (int earlier = 0; earlier < place; earlier++) {
                in.skip(in.smallNumber());
            }
            if (in.number() > 0) {
                int[] rows = RowSetCodec.read(in);
                for (int i = 0; i < rows.length; i++) {
                    rows[i] = twins.row(firstSlot + rows[i]);
                    RowSets.add(bits, rows[i]);
                }
                if (hasMasks) {
                    masked.add(new Masked(rows, in));
                }
            }
        }
        if (masked.isEmpty()) {
            return new LiveRows(bits, null);
        }
        int[] ranks = RowSets.ranks(bits);
        long[] masks = new long[ranks[bits.length]];
        // Rows from a shard that has no masks keep all their bits.
        Arrays.fill(masks, -1);
        for (Masked some : masked) {
            for (int row : some.rows()) {
                masks[RowSets.rank(bits, ranks, row)] = some.masks().word();
            }
        }
        return new LiveRows(bits, masks);
    }

    private static long[] masksBySlot(LiveRows live, TwinIndex twins, long[] slots, int[] ranks) {
        long[] masks = new long[live.count];
        for (int at = 0, index = 0; at < live.bits.length; at++) {
            for (long word = live.bits[at]; word != 0; word &= word - 1) {
                int slot = twins.slot(at * Long.SIZE + Long.numberOfTrailingZeros(word));
                masks[RowSets.rank(slots, ranks, slot)] = live.masks[index++];
            }
        }
        return masks;
    }
}
