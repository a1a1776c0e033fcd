package hypercube.core.tile;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.fuzzing.FuzzCampaign;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Any bytes are either refused as corrupt, or give rows that are what their header says and that can be used. */
public class TileBlockFuzzTest {
    private static final int[] COLUMNS = {0, 1, 2};

    /** Constant columns take no room, so a few bytes can rightly hold a million rows, which would only slow the search. */
    private static final int MOST_ROWS = 500;

    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path corpus) throws Exception {
        for (int seed = 0; seed < 20; seed++) {
            ColumnarRows rows = TileBlockTest.rows(new Random(WordHash.route(seed)), 1 + seed % 9, COLUMNS.length);
            Files.write(corpus.resolve("seed" + seed), TileBlockTest.write(new TileBlockWriter(), rows, COLUMNS));
        }
        new FuzzCampaign(getClass(), corpus, 50_000).run();
    }

    /** The input is also given a right length and checksum, or no mutation would reach the decoder. */
    public static void fuzzerTestOneInput(byte[] input) {
        decode(input);
        if (input.length >= TileBlockHeader.BYTES) {
            var repaired = ByteBuffer.wrap(input.clone()).putInt(Integer.BYTES, input.length);
            var crc = new CRC32C();
            crc.update(repaired.array(), Integer.BYTES, input.length - Integer.BYTES);
            decode(repaired.putInt(0, (int) crc.getValue()).array());
        }
    }

    private static void pick(TileBlock block) {
        var picker = new RowGatherer(COLUMNS);
        try {
            picker.open(block, 0);
        } catch (CorruptBlockException refusal) {
            return;
        }
        picker.take();
        assertEquals(picker.picked(), TileBlockTest.show(picker.rows(), COLUMNS).size());
    }

    private static void decode(byte[] bytes) {
        TileBlock block;
        ColumnarRows rows;
        try {
            block = TileBlockTest.open(bytes);
            if (block.header().rows() > MOST_ROWS) {
                return;
            }
            pick(block);
            rows = TileBlockReader.read(List.of(block), COLUMNS, TileBlockTest.ATOMS);
        } catch (CorruptBlockException refusal) {
            return;
        }
        assertEquals(
                block.header().weight(),
                IntStream.range(0, rows.size()).mapToLong(rows::weight).sum());
        TileBlock again = TileBlockTest.open(TileBlockTest.write(new TileBlockWriter(), rows, COLUMNS));
        assertEquals(
                TileBlockTest.show(rows, COLUMNS),
                TileBlockTest.show(TileBlockReader.read(List.of(again), COLUMNS, TileBlockTest.ATOMS), COLUMNS));
    }
}
