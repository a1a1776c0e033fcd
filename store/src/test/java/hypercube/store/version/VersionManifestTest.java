package hypercube.store.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.fuzzing.FuzzCampaign;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class VersionManifestTest {
    private static final LoadVersion VERSION = new LoadVersion(
            7,
            "load",
            Instant.ofEpochMilli(1_800_000_000_000L),
            Optional.of("day \"1\"\n"),
            new TreeMap<>(Map.of("transfers", new Snapshot("data/load/1.metadata.json", 6_000_000_000L))));

    @Test
    void everyFlippedBitAndEveryTruncationIsNoticed() throws IOException {
        byte[] bytes = VersionManifest.encode(VERSION);
        assertEquals(Optional.of(VERSION), VersionManifest.decode(bytes));
        for (int bit = 0; bit < 8 * bytes.length; bit++) {
            byte[] flipped = bytes.clone();
            flipped[bit / 8] ^= (byte) (1 << bit % 8);
            assertEquals(Optional.empty(), VersionManifest.decode(flipped));
            assertEquals(Optional.empty(), VersionManifest.decode(Arrays.copyOf(bytes, bit / 8)));
        }
    }

    @Test
    @Tag("slow")
    void fuzzingFindsNoCrash(@TempDir Path corpus) throws Exception {
        String manifest = new String(VersionManifest.encode(VERSION), UTF_8);
        Files.writeString(corpus.resolve("seed"), manifest.substring(manifest.indexOf('{')));
        new FuzzCampaign(getClass(), corpus, 10_000)
                .run("--instrumentation_includes=hypercube.**:com.fasterxml.jackson.**");
    }

    /** The input is also given a right checksum, or no mutation would reach the parser. */
    public static void fuzzerTestOneInput(byte[] input) throws IOException {
        VersionManifest.decode(input);
        Optional<LoadVersion> decoded = VersionManifest.decode(VersionManifest.seal(input));
        if (decoded.isPresent()) {
            assertEquals(decoded, VersionManifest.decode(VersionManifest.encode(decoded.get())));
        }
    }
}
