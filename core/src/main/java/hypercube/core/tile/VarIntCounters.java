package hypercube.core.tile;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.util.Arrays;

/** Counters that every machine sends to the driver. Most are small, so they travel seven bits to a byte. */
public final class VarIntCounters implements Serializable {
    private static final long serialVersionUID = 1;

    private transient long[] values;

    public VarIntCounters(int size) {
        values = new long[size];
    }

    public long[] values() {
        return values;
    }

    public void add(VarIntCounters other) {
        for (int i = 0; i < values.length; i++) {
            values[i] += other.values[i];
        }
    }

    public long sum(int[] indexes) {
        return Arrays.stream(indexes).mapToLong(index -> values[index]).sum();
    }

    private void writeObject(ObjectOutputStream out) throws IOException {
        byte[] bytes = new byte[10 * values.length];
        int length = 0;
        for (long value : values) {
            for (; value >>> 7 != 0; value >>>= 7) {
                bytes[length++] = (byte) (value | 0x80);
            }
            bytes[length++] = (byte) value;
        }
        out.writeInt(values.length);
        out.writeObject(Arrays.copyOf(bytes, length));
    }

    private void readObject(ObjectInputStream in) throws IOException, ClassNotFoundException {
        values = new long[in.readInt()];
        int index = 0;
        int shift = 0;
        for (byte part : (byte[]) in.readObject()) {
            values[index] |= (part & 0x7FL) << shift;
            shift = part < 0 ? shift + 7 : 0;
            index += part < 0 ? 0 : 1;
        }
    }
}
