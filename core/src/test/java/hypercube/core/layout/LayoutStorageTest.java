package hypercube.core.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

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
}
