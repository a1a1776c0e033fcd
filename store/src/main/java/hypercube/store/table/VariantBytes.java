package hypercube.store.table;

import static com.google.common.base.Preconditions.checkArgument;
import static org.apache.spark.types.variant.VariantUtil.readUnsigned;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import org.apache.spark.SparkRuntimeException;
import org.apache.spark.types.variant.Variant;
import org.apache.spark.types.variant.VariantUtil;
import org.apache.spark.unsafe.types.UTF8String;
import org.apache.spark.unsafe.types.VariantVal;

/**
 * Checks the encoding of one VARIANT. Spark checks only the bounds of each read. It allocates whatever a count asks for,
 * and expands items that share their bytes, so a few bytes could fill any heap.
 */
public final class VariantBytes {
    /** Spark reads a variant by recursion. Its parser of JSON stops at 1,000 levels. */
    static final int MOST_LEVELS = 1100;

    /** Spark bisects the keys of an object with so many. In a smaller one it finds them in any order. */
    private static final int BISECTED_KEYS = 32;

    private record Items(int count, int offsetBytes, int offsetsStart, int start) {}

    private final byte[] value;
    private final List<String> keys;

    private VariantBytes(byte[] value, List<String> keys) {
        this.value = value;
        this.keys = keys;
    }

    static boolean areWellFormed(VariantVal variant) {
        return areWellFormed(variant.getMetadata(), List.of(variant.getValue()));
    }

    /** The parts of a shredded variant share its metadata. */
    public static boolean areWellFormed(byte[] metadata, List<byte[]> values) {
        try {
            List<String> keys = keysIn(metadata);
            for (byte[] value : values) {
                new VariantBytes(new Variant(value, metadata).getValue(), keys).checkValue(0, value.length, 0);
            }
            return true;
        } catch (SparkRuntimeException | IllegalArgumentException | IndexOutOfBoundsException malformed) {
            return false;
        }
    }

    private static List<String> keysIn(byte[] metadata) {
        int offsetBytes = (metadata[0] >> 6 & 3) + 1;
        int count = readUnsigned(metadata, 1, offsetBytes);
        Objects.checkIndex(count, metadata.length);
        List<String> keys = new ArrayList<>();
        for (int id = 0; id < count; id++) {
            keys.add(VariantUtil.getMetadataKey(metadata, id));
        }
        return keys;
    }

    /** Returns the value's size in bytes. */
    private int checkValue(int start, int limit, int level) {
        int bytes = VariantUtil.valueSize(value, start);
        Objects.checkFromIndexSize(start, bytes, limit);
        checkArgument(level <= MOST_LEVELS);
        switch (VariantUtil.getType(value, start)) {
            case ARRAY -> checkItems(VariantUtil.handleArray(value, start, Items::new), start + bytes, level);
            case OBJECT -> checkItems(fieldsOf(start), start + bytes, level);
            case DECIMAL -> VariantUtil.getDecimalWithOriginalScale(value, start);
            default -> {}
        }
        return bytes;
    }

    /** Items may lie in any order, but together they have no more bytes than their container. */
    private void checkItems(Items items, int end, int level) {
        Objects.checkIndex(items.count(), value.length);
        int spareBytes = end - items.start();
        for (int at = 0; at < items.count(); at++) {
            int offset = readUnsigned(value, items.offsetsStart() + at * items.offsetBytes(), items.offsetBytes());
            spareBytes -= checkValue(items.start() + offset, end, level + 1);
            checkArgument(spareBytes >= 0);
        }
    }

    private Items fieldsOf(int object) {
        return VariantUtil.handleObject(value, object, (count, idBytes, offsetBytes, idsStart, offsetsStart, start) -> {
            checkArgument(count <= keys.size());
            List<String> names = new ArrayList<>(count);
            for (int at = 0; at < count; at++) {
                names.add(keys.get(readUnsigned(value, idsStart + at * idBytes, idBytes)));
            }
            checkArgument(canBeLookedUp(names));
            return new Items(count, offsetBytes, offsetsStart, start);
        });
    }

    /** Spark sorts keys as Java does, and the format by their UTF-8. */
    private static boolean canBeLookedUp(List<String> names) {
        return Comparators.isInStrictOrder(names, Comparator.naturalOrder())
                || names.size() < BISECTED_KEYS && new HashSet<>(names).size() == names.size()
                || Comparators.isInStrictOrder(
                        names, Comparator.comparing(UTF8String::fromString, UTF8String::binaryCompare));
    }
}
