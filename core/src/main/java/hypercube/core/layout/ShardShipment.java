package hypercube.core.layout;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A finished shard on its way to another member, as it is packed, and in pieces that suit the exchange. */
final class ShardShipment {
    private static final int PIECE_BYTES = 1 << 19;

    private ShardShipment() {}

    static void write(KeyedShard shard, Consumer<byte[]> pieces) {
        var cutter = new OutputStream() {
            @Override
            public void write(int one) {
                pieces.accept(new byte[] {(byte) one});
            }

            @Override
            public void write(byte[] bytes, int from, int count) {
                for (int done = 0; done < count; done += PIECE_BYTES) {
                    pieces.accept(Arrays.copyOfRange(bytes, from + done, from + Math.min(count, done + PIECE_BYTES)));
                }
            }
        };
        try (var out = new ObjectOutputStream(new BufferedOutputStream(cutter, PIECE_BYTES))) {
            out.writeObject(shard);
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static KeyedShard read(List<? extends InputStream> pieces) {
        try (var in = new ObjectInputStream(new SequenceInputStream(Collections.enumeration(pieces)))) {
            return (KeyedShard) in.readObject();
        } catch (IOException | ClassNotFoundException failure) {
            throw new IllegalStateException("A shard did not arrive as it was sent", failure);
        }
    }
}
