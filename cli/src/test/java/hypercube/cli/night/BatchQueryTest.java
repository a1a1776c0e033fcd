package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import hypercube.core.error.CodedException;
import hypercube.gateway.night.PendingQuery;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files a night reads, and which links it follows. Its folder and ann's are links themselves, and bob's is not. */
class BatchQueryTest {
    @TempDir
    Path root;

    @BeforeEach
    void writeBatch() throws IOException {
        write("home/ann/own.sql", "SELECT 'ann'");
        write("home/ann/notes.txt", "secret");
        write("real/bob/deep/own.sql", "SELECT 'bob'");
        write("secrets/token", "secret");
        write("secrets/secret.sql", "secret");
        link("night", "real");
        link("real/ann", "home/ann");
    }

    @Test
    void aLinkToAQueryOfTheNightIsFollowed() throws IOException {
        link("home/ann/same.sql", "night/bob/deep/own.sql");
        link("real/bob/same.sql", "home/ann/own.sql");
        assertEquals(List.of("SELECT 'ann'", "SELECT 'bob'", "SELECT 'bob'", "SELECT 'ann'"), texts());
    }

    @ParameterizedTest
    @CsvSource({
        "home/ann/link.sql, secrets/token",
        "home/ann/link.sql, secrets/secret.sql",
        "home/ann/link.sql, home/ann/notes.txt",
        "home/ann/link.sql, nothing.sql",
        "home/ann/link, secrets",
        "home/ann/link, home/ann",
        "real/a.sql, secrets/token"
    })
    void anyOtherLinkFailsAloneAndQuotesNothing(String link, String target) throws IOException {
        link(link, target);
        assertEquals(List.of("refused", "SELECT 'ann'", "SELECT 'bob'"), texts());
    }

    @Test
    void anAnalystsLinkThatLeadsNowhereFailsAlone() throws IOException {
        link("real/amy", "secrets/unmounted");
        assertEquals(List.of("refused", "SELECT 'ann'", "SELECT 'bob'"), texts());
        assertEquals(
                "amy",
                new PendingQuery(BatchQuery.allIn(root.resolve("night")).get(0).name(), "").analyst());
    }

    @Test
    void aQueryBesideARefusedLinkOfItsNameKeepsItsResult() throws IOException {
        link("home/ann/lib", "secrets");
        write("home/ann/lib.sql", "SELECT 'lib'");
        assertEquals(List.of("refused", "SELECT 'lib'", "SELECT 'ann'", "SELECT 'bob'"), texts());

        var batch = BatchQuery.allIn(root.resolve("night"));
        assertEquals(
                List.of("ann/lib/", "ann/lib"),
                batch.stream().limit(2).map(BatchQuery::name).toList());
    }

    @Test
    void aFolderThatBecomesALinkAfterTheListingIsNotFollowed() throws IOException {
        var batch = BatchQuery.allIn(root.resolve("night"));
        write("secrets/own.sql", "secret");
        Files.move(root.resolve("real/bob/deep"), root.resolve("moved"));
        link("real/bob/deep", "secrets");
        assertEquals("refused", textOf(batch.get(1)));
    }

    @Test
    void ofFilesThatAreTooLongTogetherTheLongestFail() throws IOException {
        write("home/ann/long.sql", "-".repeat(600_000));
        write("home/ann/longer.sql", "-".repeat(700_000));
        var read = BatchTexts.of(BatchQuery.allIn(root.resolve("night")), 1);
        assertEquals(Set.of("ann/longer"), read.unreadable().keySet());
        assertEquals(3, read.texts().size());
    }

    @Test
    void aHugeFileFailsAlone() throws IOException {
        try (var huge = new RandomAccessFile(root.resolve("home/ann/huge.sql").toFile(), "rw")) {
            huge.setLength(3L << 30);
        }
        assertEquals(List.of("refused", "SELECT 'ann'", "SELECT 'bob'"), texts());
    }

    @ParameterizedTest
    @ValueSource(strings = {"---------", "r--------"})
    void aFolderThatCannotBeReadFailsAlone(String permissions) throws IOException {
        write("home/ann/closed/deep/own.sql", "SELECT 'closed'");
        Path closed = root.resolve("home/ann/closed");
        Files.setPosixFilePermissions(closed, PosixFilePermissions.fromString(permissions));
        try {
            assumeFalse(Files.exists(closed.resolve("deep")), "This user can read every folder.");
            assertEquals(List.of("refused", "SELECT 'ann'", "SELECT 'bob'"), texts());
        } finally {
            Files.setPosixFilePermissions(closed, PosixFilePermissions.fromString("rwx------"));
        }
    }

    private List<String> texts() throws IOException {
        return BatchQuery.allIn(root.resolve("night")).stream()
                .map(BatchQueryTest::textOf)
                .toList();
    }

    private static String textOf(BatchQuery query) {
        try {
            return query.read().sql();
        } catch (CodedException refusal) {
            assertFalse(refusal.getMessage().contains("secret"), refusal.getMessage());
            return "refused";
        }
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(root.resolve(file).getParent());
        Files.writeString(root.resolve(file), text);
    }

    private void link(String link, String target) throws IOException {
        Files.createSymbolicLink(root.resolve(link), root.resolve(target));
    }
}
