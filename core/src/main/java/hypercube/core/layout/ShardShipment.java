package hypercube.core.layout;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** A finished shard as it is packed, on its way to a file, or to another member in pieces that suit the exchange. */
final class ShardShipment {
    private static final int PIECE_BYTES = 1 << 19;
    private static final ObjectInputFilter CLASSES = ObjectInputFilter.Config.createFilter(
            "hypercube.core.layout.*;hypercube.core.query.Formula$Extent;java.lang.*;java.util.*;!*");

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
        try {
            write(shard, new BufferedOutputStream(cutter, PIECE_BYTES));
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }

    static void write(Serializable shard, OutputStream out) throws IOException {
        var objects = new ObjectOutputStream(out);
        objects.writeObject(shard);
        objects.flush();
    }

    static KeyedShard read(List<? extends InputStream> pieces) {
        try {
            return read(new SequenceInputStream(Collections.enumeration(pieces)));
        } catch (IOException failure) {
            throw new IllegalStateException("A shard did not arrive as it was sent", failure);
        }
    }

    static KeyedShard read(InputStream in) throws IOException {
        return read(in, KeyedShard.class);
    }

    /** A shard, or some columns of one. */
    static <T> T read(InputStream in, Class<T> type) throws IOException {
        var objects = new ObjectInputStream(in);
        objects.setObjectInputFilter(CLASSES);
        try {
            return type.cast(objects.readObject());
        } catch (ClassNotFoundException | ClassCastException other) {
            throw new IOException("It is no shard", other);
        }
    }
}
