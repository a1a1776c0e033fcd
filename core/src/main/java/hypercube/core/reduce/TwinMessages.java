package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.TwinIndex;
import hypercube.core.reduce.TwinInbox.Section;
import java.util.Arrays;
import java.util.List;

/**
 * Carries an atom's live rows from the shards of one copy to their twins in another.
 *
 * <p>A shard sends a member one message, which has a section for each of that member's shards that it names rows of: its
 * length and place, the slots of the live rows, and then their cycle masks if they have any. A length of 0 ends the message.
 * Nothing is written for a pair of shards without a live row, since a large layout has millions of pairs.
 */
final class TwinMessages {
    /** A message's header, a section's length, place and count, and the last word of its bitmap. */
    private static final int MOST_FRAMING_BYTES = 32;

    private TwinMessages() {}

    /**
     * A ceiling on what all the shards send for one transfer: a bit and a mask for each of the table's rows, and a
     * section for each pair of shards. A list of gaps is chosen only where it is no longer than the bitmap.
     */
    static long mostBytes(long tableRows, int shards) {
        return tableRows / Byte.SIZE + tableRows * MaskCodec.MOST_BYTES + (long) shards * shards * MOST_FRAMING_BYTES;
    }

    /**
     * Returns the bytes of its messages.
     *
     * @param transfer tells the messages of one pass apart
     */
    static long send(
            int transfer, int shard, LiveRows live, TwinIndex twins, ShardAssignment assignment, TwinOutbox outbox) {
        if (live.count == 0) {
            return 0;
        }
        int[] slots = live.rows();
        twins.toSlots(slots);
        var bySlot = LiveRows.of(twins.slots(), slots, live.masks, live.count);
        var message = new ByteWriter();
        var section = new ByteWriter();
        long bytes = 0;
        int[] before = bySlot.countsBelow(twins.firstWords());
        for (int member = 0; member < assignment.members(); member++) {
            int headerBytes = message.clear()
                    .number(transfer << 1 | (live.masks == null ? 0 : 1))
                    .number(shard)
                    .length();
            for (int place = 0; place < assignment.count(member); place++) {
                int target = assignment.shard(member, place);
                if (before[target] < before[target + 1]) {
                    write(bySlot, twins.firstWords(), before, target, section.clear());
                    message.number(section.length()).number(place).append(section);
                }
            }
            if (message.length() > headerBytes) {
                outbox.add(member, message.number(0));
                bytes += message.length();
            }
        }
        return bytes;
    }

    /**
     * The rows of a shard that one transfer names.
     *
     * @param sections all that a pass has brought this shard
     * @param known the rows that were live here before, which alone stay so, or null
     */
    static LiveRows receive(int transfer, int shardRows, TwinIndex twins, List<Section> sections, LiveRows known) {
        int count = 0;
        boolean hasMasks = known != null && known.masks != null;
        for (Section section : sections) {
            if (section.transfer() == transfer) {
                count += RowSetCodec.count(readerOf(section).number());
                hasMasks |= section.hasMasks();
            }
        }
        int[] rows = new int[count];
        long[] masks = hasMasks ? new long[count] : null;
        int filled = 0;
        for (Section section : sections) {
            if (section.transfer() == transfer) {
                filled = read(section, twins, rows, masks, filled);
            }
        }
        twins.toRows(rows);
        return known == null ? LiveRows.of(shardRows, rows, masks, count) : known.intersect(rows, masks);
    }

    /** @param before by target, how many of the live rows have earlier slots than its own */
    private static void write(LiveRows bySlot, int[] firstWords, int[] before, int target, ByteWriter section) {
        bySlot.write(firstWords[target], firstWords[target + 1], before[target], before[target + 1], section);
        if (bySlot.masks != null) {
            MaskCodec.write(bySlot.masks, before[target], before[target + 1] - before[target], section);
        }
    }

    /** Puts a section's slots and masks into the arrays from {@code from} on, and returns where they end. */
    private static int read(Section section, TwinIndex twins, int[] slots, long[] masks, int from) {
        ByteReader in = readerOf(section);
        long header = in.number();
        int to = from + RowSetCodec.count(header);
        RowSetCodec.read(header, in, twins.firstSlot(section.shard()), slots, from);
        if (section.hasMasks()) {
            MaskCodec.read(in, masks, from, to - from);
        } else if (masks != null) {
            // Rows from a shard that has no masks keep all their bits.
            Arrays.fill(masks, from, to, -1);
        }
        return to;
    }

    private static ByteReader readerOf(Section section) {
        var in = new ByteReader(section.part());
        in.skip(section.offset());
        return in;
    }
}
