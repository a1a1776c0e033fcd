package hypercube.store.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.fuzzing.FuzzCampaign;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

public class VersionManifestTest {
    private static final VersionManifest WHOLE = manifest(null);
    private static final VersionManifest CHANGES =
            manifest(new VersionManifest.Delta(5, List.of("fifth", "sixth"), new TreeSet<>(List.of("dropped"))));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void everyFlippedBitAndEveryTruncationIsNoticed(boolean isWhole) throws IOException {
        VersionManifest manifest = isWhole ? WHOLE : CHANGES;
        byte[] bytes = manifest.encode();
        assertEquals(Optional.of(manifest), VersionManifest.decode(bytes));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            assertEquals(Optional.empty(), VersionManifest.decode(flipped));
            assertEquals(Optional.empty(), VersionManifest.decode(Arrays.copyOf(bytes, bit / 8)));
        }
    }

    @Test
    void aVersionHasFewAncestorsAndNoneOfItsPredecessors() {
        for (long number = 1; number < 1 << 17; number++) {
            int ancestors = 0;
            for (long base = VersionManifest.baseOf(number); base > 0; base = VersionManifest.baseOf(base)) {
                assertEquals(number % 2, base % 2);
                assertTrue(++ancestors <= 17);
            }
        }
    }

    @Test
    void aLaterFormatIsToldFromDamage() {
        byte[] later = new SealedJson(3).seal("{}".getBytes(UTF_8));
        assertTrue(SealedJson.isOfLaterFormat(later));
        assertFalse(SealedJson.isOfLaterFormat(Arrays.copyOf(later, later.length - 1)));
    }

    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path corpus) throws Exception {
        for (VersionManifest seed : List.of(WHOLE, CHANGES)) {
            String manifest = new String(seed.encode(), UTF_8);
            Files.writeString(corpus.resolve("seed-" + manifest.length()), manifest.substring(manifest.indexOf('{')));
        }
        new FuzzCampaign(getClass(), corpus, 10_000)
                .run("--instrumentation_includes=hypercube.**:com.fasterxml.jackson.**");
    }

    /** The input is also given a right checksum, or no mutation would reach the parser. */
    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        VersionManifest.decode(input);
        for (SealedJson format : List.of(SealedJson.FIRST, SealedJson.SECOND)) {
            Optional<VersionManifest> decoded = VersionManifest.decode(format.seal(input));
            if (decoded.isPresent()) {
                assertEquals(decoded, VersionManifest.decode(decoded.get().encode()));
            }
        }
    }

    private static VersionManifest manifest(VersionManifest.Delta delta) {
        return new VersionManifest(
                7,
                "load",
                1_800_000_000_000L,
                "day \"1\"\n",
                new TreeMap<>(Map.of("transfers", new Snapshot("data/load/1.metadata.json", 6_000_000_000L))),
                delta);
    }
}
