package hypercube.core.exchange;

import hypercube.core.exchange.PeerExchange.Step;

/** What one member tells another. A message carries many frames. */
record PeerFrame(Kind kind, int origin, int destination, Step step, byte[] payload) {
    private static final Kind[] KINDS = Kind.values();
    private static final int OBJECT_BYTES = 64;

    enum Kind {
        /** Data of a step. No other kind is relayed, or waits for company. */
        PART,
        /** A subtree's {@link StepTally}, on its way up. */
        SUBTOTAL,
        /** The tally of all members, on its way down. */
        TOTAL,
        /** It goes down the tree whose root is its origin. */
        NOTICE
    }

    static PeerFrame read(ByteReader in) {
        Kind kind = KINDS[in.smallNumber()];
        int origin = in.smallNumber();
        int destination = in.smallNumber();
        var step = new Step(in.signedNumber(), in.smallNumber());
        return new PeerFrame(kind, origin, destination, step, in.bytes(in.smallNumber()));
    }

    void writeTo(ByteWriter out) {
        out.number(kind.ordinal()).number(origin).number(destination);
        out.signedNumber(step.operation()).number(step.number());
        out.number(payload.length).append(payload);
    }

    /** About what it takes of the heap, which is more than it takes of a message. */
    int heapBytes() {
        return OBJECT_BYTES + payload.length;
    }
}
