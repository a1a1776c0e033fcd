package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchQueryNamesTest {
    /** Java cannot spell these names, which are in Latin-1. */
    @Test
    void twoFilesAreNeverOneQuery(@TempDir Path batch) throws Exception {
        var touch = new ProcessBuilder("bash", "-c", "touch $'m\\xfcller.sql' $'m\\xf6ller.sql'");
        assertEquals(0, touch.directory(batch.toFile()).start().waitFor());

        var names = BatchQuery.allIn(batch).stream().map(BatchQuery::name).distinct();
        assertEquals(2, names.count(), "Two files have one name");
        BatchQuery.allIn(batch).forEach(query -> assertThrows(CodedException.class, query::read));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ann/..sql", "ann/deep/...sql"})
    void noResultTakesThePlaceOfAFolderAboveIt(String file, @TempDir Path batch) throws Exception {
        Files.createDirectories(batch.resolve(file).getParent());
        Files.writeString(batch.resolve(file), "SELECT 1");
        assertThrows(CodedException.class, BatchQuery.allIn(batch).get(0)::read);
    }
}
