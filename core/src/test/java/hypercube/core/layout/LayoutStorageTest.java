package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CancellationException;
import org.junit.jupiter.api.Test;

class LayoutStorageTest {
    private final ScratchFolder host = new ScratchFolder(20);
    private final LayoutStorage storage = new LayoutStorage(host);

    @Test
    void aReaderKeepsWhatIsClosedUnderItAndTheLastOneFreesIt() {
        var onHeap = StoredBytes.ofWords(new long[] {1, 2});
        var inFile = StoredBytes.ofWords(new long[] {3, 4});
        storage.keep(List.of(onHeap));
        storage.keep(List.of(inFile));
        storage.use(() -> {
            storage.close();
            storage.close();
            assertThrows(CancellationException.class, () -> storage.use(() -> {}));
            assertEquals(List.of(2L, 4L), List.of(onHeap.word(8), inFile.word(8)));
            assertEquals(1, host.files().size());
            assertEquals(4, host.spareBytes());
        });
        assertEquals(List.of(), host.files());
        assertEquals(20, host.spareBytes());
    }

    @Test
    void everyFlippedBitOfAMappedFileIsNoticedByTheReadThatMeetsIt() throws IOException {
        var array = StoredBytes.ofWords(new long[] {0, -1, 0x0123456789ABCDEFL});
        storage.keep(List.of(array));
        for (int bit = 0; bit < host.files().get(0).length() * Byte.SIZE; bit++) {
            flip(bit);
            assertThrows(UncheckedIOException.class, () -> List.of(array.word(0), array.word(9)));
            assertThrows(UncheckedIOException.class, () -> array.copy(7, new byte[10], 0, 10));
            flip(bit);
            assertEquals(0xEFFFFFFFFFFFFFFFL, array.word(9));
        }
        storage.close();
    }

    @Test
    void soIsOneOfAParcel() throws IOException {
        var parcels = new ParcelBuffer(storage);
        parcels.add(new byte[100_000]);
        flip(1000);
        assertThrows(UncheckedIOException.class, parcels::drain);
        storage.close();
    }

    @Test
    void parcelsGoToAFileOnceTheHeapIsRefusedAndLeaveNothingBehind() {
        var drained = new ParcelBuffer(storage);
        var abandoned = new ParcelBuffer(storage);
        List.of(12, 100_000, 3, 9).forEach(length -> drained.add(new byte[length]));
        List.of(2, 50).forEach(length -> abandoned.add(new byte[length]));
        assertEquals(2, host.files().size());
        assertEquals(
                List.of(3, 9, 12, 100_000),
                drained.drain().stream().map(parcel -> parcel.length).sorted().toList());
        assertEquals(1, host.files().size());
        assertEquals(18, host.spareBytes());
        storage.close();
        assertEquals(List.of(), host.files());
        assertEquals(20, host.spareBytes());
    }

    private void flip(int bit) throws IOException {
        try (var file = new RandomAccessFile(host.files().get(0), "rw")) {
            file.seek(bit / Byte.SIZE);
            int before = file.read();
            file.seek(bit / Byte.SIZE);
            file.write(before ^ 1 << bit % Byte.SIZE);
        }
    }
}
