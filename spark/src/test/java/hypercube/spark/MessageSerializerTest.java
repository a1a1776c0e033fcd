package hypercube.spark;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.runtime.MessageSerializer;
import java.io.InvalidClassException;
import java.io.Serializable;
import java.util.List;
import java.util.function.IntSupplier;
import org.apache.spark.storage.StorageLevel;
import org.junit.jupiter.api.Test;

class MessageSerializerTest {
    private record Parcel(long unmistakableField, List<Object> contents) implements Serializable {}

    @Test
    void everyKindOfClassComesBack() {
        var parcel = new Parcel(
                7, List.of(ErrorCode.CANCELLED, StorageLevel.DISK_ONLY(), int.class, Runnable.class, Tripwire.class));
        assertArrayEquals(new Parcel[] {parcel, null}, copyOf(new Parcel[] {parcel, null}));
        assertArrayEquals(new long[][] {{1, 2}}, copyOf(new long[][] {{1, 2}}));
        assertEquals(3, copyOf((IntSupplier & Serializable) () -> 3).getAsInt());
        assertEquals(
                ErrorCode.CANCELLED,
                copyOf(new CodedException(ErrorCode.CANCELLED, "Stop")).code());
    }

    @Test
    void ourClassesAreOnlyNamed() {
        String text = new String(MessageSerializer.write(new Parcel(7, List.of())), ISO_8859_1);
        assertTrue(text.contains(Parcel.class.getName()));
        assertFalse(text.contains("unmistakableField"));
    }

    @Test
    void anotherBuildOfAClassIsRefused() {
        byte[] bytes = MessageSerializer.write(new Parcel(7, List.of()));
        String name = Parcel.class.getName();
        bytes[new String(bytes, ISO_8859_1).indexOf(name) + name.length()] ^= 1;
        var failure = assertThrows(InvalidClassException.class, () -> MessageSerializer.read(bytes));
        assertTrue(failure.getMessage().contains("different builds"), failure.getMessage());
    }

    private static <T> T copyOf(T value) {
        return MessageSerializer.read(MessageSerializer.write(value));
    }
}
