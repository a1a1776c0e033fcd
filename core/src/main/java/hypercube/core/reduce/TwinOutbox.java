package hypercube.core.reduce;

import hypercube.core.exchange.ByteWriter;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;

/**
 * Gathers what all of a member's shards say to each other member in one pass, so that the exchange carries one part for
 * each pair of members, unless that would be large. Any thread may call it.
 */
final class TwinOutbox {
    private static final int PART_BYTES = 32 << 10;

    private final ByteWriter[] parts;
    private final ObjIntConsumer<byte[]> toMember;

    TwinOutbox(int members, ObjIntConsumer<byte[]> toMember) {
        this.parts = new ByteWriter[members];
        this.toMember = toMember;
        Arrays.setAll(parts, member -> new ByteWriter(0));
    }

    void add(int member, ByteWriter message) {
        send(member, message, PART_BYTES);
    }

    /** Sends the rest. Nothing may be added later. */
    void flush() {
        var nothing = new ByteWriter(0);
        for (int member = 0; member < parts.length; member++) {
            send(member, nothing, 1);
        }
    }

    private void send(int member, ByteWriter more, int leastBytes) {
        byte[] part;
        synchronized (parts[member]) {
            if (parts[member].append(more).length() < leastBytes) {
                return;
            }
            part = parts[member].toArray();
            parts[member].clear();
        }
        toMember.accept(part, member);
    }
}
