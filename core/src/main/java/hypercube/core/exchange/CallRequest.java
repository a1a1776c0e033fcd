package hypercube.core.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What a {@link TreeCaller} or a relay sends to the top of a branch of the tree.
 *
 * @param isDirect whether the sender waits for the one callee's own answer, however long that takes, and not for a report
 * @param waitMillis how long each callee waits for its answer before it reports that there is none yet
 * @param command the same for all callees. It is empty if they are all known to have it
 */
record CallRequest(boolean isDirect, int waitMillis, byte[] command, Branch branch) {
    /** What each level of the tree gets for its messages, beyond the time that the level below may take. */
    private static final int LEVEL_MILLIS = 300;

    /**
     * @param callee its {@link CallInbox#id}, since another process may have taken over the address
     * @param part none for a callee that only relays
     */
    record Branch(long callee, String address, Optional<Part> part, List<Branch> below) {
        int levels() {
            return 1 + below.stream().mapToInt(Branch::levels).max().orElse(0);
        }

        private void writeTo(ByteWriter out) {
            out.word(callee);
            writeBytes(out, address.getBytes(UTF_8));
            out.number(part.isPresent() ? 1 : 0);
            part.ifPresent(own -> own.writeTo(out));
            out.number(below.size());
            below.forEach(branch -> branch.writeTo(out));
        }

        private static Branch read(ByteReader in) {
            return new Branch(
                    in.word(),
                    new String(readBytes(in), UTF_8),
                    in.number() == 1 ? Optional.of(Part.read(in)) : Optional.empty(),
                    Stream.generate(() -> read(in)).limit(in.number()).toList());
        }
    }

    /**
     * One callee's part in a call.
     *
     * @param number counts the calls to that callee, from 0
     * @param released earlier calls about which the caller will not ask again
     * @param own what only that callee gets. None if it is known to have the call
     */
    record Part(long number, long[] released, Optional<byte[]> own) {
        Part delivered() {
            return new Part(number, new long[0], Optional.empty());
        }

        private void writeTo(ByteWriter out) {
            out.number(number).number(released.length);
            LongStream.of(released).forEach(out::number);
            out.number(own.isPresent() ? 1 : 0);
            own.ifPresent(bytes -> writeBytes(out, bytes));
        }

        private static Part read(ByteReader in) {
            return new Part(
                    in.number(),
                    LongStream.generate(in::number).limit(in.number()).toArray(),
                    in.number() == 1 ? Optional.of(readBytes(in)) : Optional.empty());
        }
    }

    CallRequest forBranch(Branch lower) {
        return new CallRequest(isDirect, waitMillis, command, lower);
    }

    /** How long its sender waits for the report. */
    long patienceMillis() {
        return waitMillis + (long) LEVEL_MILLIS * branch.levels();
    }

    byte[] toBytes() {
        var out = new ByteWriter(command.length + 256).number(isDirect ? 1 : 0).number(waitMillis);
        writeBytes(out, command);
        branch.writeTo(out);
        return out.toArray();
    }

    static CallRequest read(byte[] bytes) {
        var in = new ByteReader(bytes);
        return new CallRequest(in.number() == 1, in.smallNumber(), readBytes(in), Branch.read(in));
    }

    static void writeBytes(ByteWriter out, byte[] bytes) {
        out.number(bytes.length).append(bytes);
    }

    static byte[] readBytes(ByteReader in) {
        return in.bytes(in.smallNumber());
    }
}
