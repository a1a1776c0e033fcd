package hypercube.gateway;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.access.User;
import hypercube.gateway.access.UserRegistry;
import hypercube.gateway.client.SessionFactory;
import hypercube.store.disk.StoreDisk;
import hypercube.store.version.WriterFence;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** This process is the gateway of epoch 1, and another takes over. */
class FencedFilesTest {
    private static SparkSession spark;

    @TempDir
    java.nio.file.Path folder;

    @BeforeAll
    static void startSpark(@TempDir java.nio.file.Path home) {
        spark = SessionFactory.embedded(home);
    }

    @AfterAll
    static void stopSpark() {
        spark.stop();
    }

    @BeforeEach
    void becomeActive() throws IOException {
        FencedFiles.guardBy(Optional.of(claim(1)));
    }

    @AfterEach
    void unguard() {
        FencedFiles.guardBy(Optional.empty());
    }

    @Test
    void aDeposedGatewayChangesNoUserAndNoFile() throws IOException {
        var users = new UserRegistry(path("store/users"), "admin.secret");
        users.add(User.operator("ben"));
        users.revoke("ben");
        String token = users.add(User.operator("ann"));
        GatewayFiles.createIfAbsent(path("store/text"), "first");
        GatewayFiles.createIfAbsent(path("store/text"), "second");
        assertEquals(
                List.of("gateways.1"),
                List.of(folder.resolve("store/epochs").toFile().list()));

        claim(2);
        for (Executable late : List.<Executable>of(
                () -> users.add(User.operator("ann")),
                () -> users.revoke("ann"),
                () -> GatewayFiles.replace(path("store/text"), "late"),
                () -> GatewayFiles.createIfAbsent(path("store/mark"), ""),
                () -> GatewayFiles.replace(path("elsewhere"), "late"))) {
            assertEquals(
                    ErrorCode.GATEWAY_UNAVAILABLE,
                    assertThrows(CodedException.class, late).code());
        }
        users.refresh();
        assertEquals(List.of(users.authenticate(token)), users.all());
        assertEquals("first", Files.readString(folder.resolve("store/text")));
        assertFalse(Files.exists(folder.resolve("store/mark")) || Files.exists(folder.resolve("elsewhere")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"store/text", "beside-the-store"})
    void norDoesOneThatWasFrozenBeforeItsLastRename(String name) throws IOException {
        GatewayFiles.write(path("draft"), new byte[1]);
        assertThrows(
                IOException.class,
                () -> FencedFiles.moveIn(path("draft"), path(name), (draft, file) -> {
                    claim(2);
                    GatewayFiles.rename(draft, file);
                }));
        assertFalse(Files.exists(folder.resolve(name)));
    }

    private WriterFence claim(long epoch) throws IOException {
        var fence = new WriterFence(StoreDisk.at(folder.resolve("store").toString(), new Configuration()));
        fence.claim("gateways", epoch);
        return fence;
    }

    private Path path(String name) {
        return new Path(folder.resolve(name).toString());
    }
}
