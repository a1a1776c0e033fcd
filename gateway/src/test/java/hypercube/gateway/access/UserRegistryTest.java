package hypercube.gateway.access;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.client.SessionFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two gateways change one user at once. */
class UserRegistryTest {
    private static SparkSession spark;

    @TempDir
    Path folder;

    private UserRegistry here;
    private UserRegistry there;
    private String token;

    /** The registry takes its settings for files from the process's Spark. */
    @BeforeAll
    static void startSpark(@TempDir Path home) {
        spark = SessionFactory.embedded(home);
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }

    @BeforeEach
    void addAnn() throws IOException {
        var users = new org.apache.hadoop.fs.Path(folder.toUri());
        here = new UserRegistry(users, "secret");
        there = new UserRegistry(users, "secret");
        token = here.add(ann(4, 100));
    }

    /** A gateway that starts takes nights over at once, and gives up one whose user is unknown. */
    @Test
    void nobodyIsUnknownBeforeTheUsersAreRead() throws IOException {
        assertEquals(ErrorCode.STORAGE_UNAVAILABLE, refusalOf("ann", token));
        there.refresh();
        there.requireSubmitter("ann", RequestToken.of(token));
        assertEquals(ErrorCode.BAD_CREDENTIALS, refusalOf("ann", "old"));
        assertEquals(ErrorCode.BAD_CREDENTIALS, refusalOf("bob", token));
    }

    @Test
    void storedWorkOfAdminNeedsThePresentToken() {
        there.requireSubmitter("admin", RequestToken.of("secret"));
        assertEquals(ErrorCode.BAD_CREDENTIALS, refusalOf("admin", "old"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{", "", "null", "{}", "{\"user\": {}, \"tokenHash\": \"\"}"})
    void aDamagedFileLocksOutOnlyItsUserUntilItIsReplacedOrRemoved(String text) throws IOException {
        Files.writeString(folder.resolve("cy"), text);
        Files.writeString(folder.resolve("di"), text);
        there.refresh();
        assertEquals(ann(4, 100), there.authenticate(token));
        assertEquals(ErrorCode.STORAGE_UNAVAILABLE, refusalOf("cy", "cy.secret"));

        var cy = new User("cy", UserRole.ANALYST, 1, 1);
        assertEquals(cy, there.authenticate(there.add(cy)));
        there.revoke("di");
        assertEquals(ErrorCode.BAD_CREDENTIALS, refusalOf("di", "di.secret"));
    }

    /** A folder in its place fails the read, as a block without a copy does. A user who looked revoked would lose their night. */
    @Test
    void aUserWhoseFileIsAwayForAWhileKeepsTheirWork() throws IOException {
        there.refresh();
        Path file = folder.resolve("ann");
        String whole = Files.readString(file);
        var changed = FileTime.fromMillis(Files.getLastModifiedTime(file).toMillis() + 5000);
        Files.delete(file);
        Files.setLastModifiedTime(Files.createDirectory(file), changed);
        there.refresh();
        assertEquals(ErrorCode.STORAGE_UNAVAILABLE, refusalOf("ann", token));
        assertEquals(
                ErrorCode.STORAGE_UNAVAILABLE,
                assertThrows(CodedException.class, () -> there.authenticate(token))
                        .code());
        assertTrue(there.stillHas("ann", RequestToken.of(token)));

        Files.delete(file);
        Files.setLastModifiedTime(Files.writeString(file, whole), changed);
        there.refresh();
        assertEquals(ann(4, 100), there.authenticate(token));
    }

    @Test
    void aLimitThatCannotBeReadIsNotLifted() throws IOException {
        Files.writeString(
                Files.createDirectory(folder.resolve(".limits")).resolve(UserRegistry.hash(token) + ".rows"), "");
        there.refresh();
        assertEquals(ErrorCode.STORAGE_UNAVAILABLE, refusalOf("ann", token));
        assertThrows(CodedException.class, () -> there.change("ann", old -> ann(1, 1)));
    }

    private ErrorCode refusalOf(String user, String storedToken) {
        return assertThrows(CodedException.class, () -> there.requireSubmitter(user, RequestToken.of(storedToken)))
                .code();
    }

    @Test
    void aLimitBringsNoRevokedTokenBack() throws IOException {
        limitAround(() -> there.revoke("ann"));
        for (var gateway : List.of(here, there)) {
            assertThrows(CodedException.class, () -> gateway.authenticate(token));
        }
    }

    @Test
    void aLimitUndoesNoNewToken() throws IOException {
        var tokens = new ArrayList<String>();
        limitAround(() -> tokens.add(there.add(ann(2, 50))));
        for (var gateway : List.of(here, there)) {
            assertThrows(CodedException.class, () -> gateway.authenticate(token));
            assertEquals(ann(2, 50), gateway.authenticate(tokens.get(0)));
        }
    }

    @Test
    void oneLimitUndoesNoOther() throws IOException {
        limitAround(() -> there.change("ann", old -> ann(old.queries(), 7)));
        for (var gateway : List.of(here, there)) {
            assertEquals(ann(9, 7), gateway.authenticate(token));
        }
    }

    @Test
    void noAnalystIsNamedAfterEverybodysSchema() {
        assertThrows(CodedException.class, () -> here.add(new User("public", UserRole.ANALYST, 4, 100)));
        assertEquals(List.of(ann(4, 100)), here.all());
    }

    /** The other change comes after this one has read the user, and before it writes. */
    private void limitAround(Executable other) throws IOException {
        here.change("ann", old -> {
            assertDoesNotThrow(other);
            return ann(9, old.estimatedRows());
        });
        there.refresh();
    }

    private static User ann(int queries, long rows) {
        return new User("ann", UserRole.ANALYST, queries, rows);
    }
}
