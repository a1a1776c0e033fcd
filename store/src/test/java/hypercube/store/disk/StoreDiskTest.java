package hypercube.store.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreDiskTest {
    @ParameterizedTest
    @ValueSource(strings = {"", "file:", "file://"})
    void twoDotsAfterALinkLeadAboveItsTarget(String scheme, @TempDir Path folder) throws IOException {
        Path real = Files.createDirectories(folder.resolve("real/below"))
                .getParent()
                .toRealPath();
        Files.createSymbolicLink(folder.resolve("link"), real.resolve("below"));
        var disk = StoreDisk.at(scheme + folder + "/link/../store", new Configuration(false));
        assertEquals("file:" + real.resolve("store"), disk.root().toString());
    }
}
