package hypercube.core.exchange;

import java.nio.ByteBuffer;

/** What one member has for another. Several frames travel in one message. */
record PeerFrame(int to, Kind kind, PeerExchange.Step step, byte[] payload) {
    private static final int HEADER_BYTES = 1 + Long.BYTES + 3 * Integer.BYTES;

    enum Kind {
        PART,
        LAST,
        NOTICE
    }

    static PeerFrame read(ByteBuffer in) {
        var frame = new PeerFrame(
                in.getInt(),
                Kind.values()[in.get()],
                new PeerExchange.Step(in.getLong(), in.getInt()),
                new byte[in.getInt()]);
        in.get(frame.payload);
        return frame;
    }

    void write(ByteBuffer out) {
        out.putInt(to).put((byte) kind.ordinal()).putLong(step.operation()).putInt(step.number());
        out.putInt(payload.length).put(payload);
    }

    int bytes() {
        return HEADER_BYTES + payload.length;
    }
}
