package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.testing.KnownIssue;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BatchQueryNamesTest {
    /** Java cannot spell these names, which are in Latin-1. */
    @Test
    @KnownIssue(name = "file-names-collide", failsWith = "Two files have one name")
    void twoFilesAreNeverOneQuery(@TempDir Path batch) throws Exception {
        var touch = new ProcessBuilder("bash", "-c", "touch $'m\\xfcller.sql' $'m\\xf6ller.sql'");
        assertEquals(0, touch.directory(batch.toFile()).start().waitFor());

        var names = BatchQuery.allIn(batch).stream().map(BatchQuery::name).distinct();
        assertEquals(2, names.count(), "Two files have one name");
    }
}
