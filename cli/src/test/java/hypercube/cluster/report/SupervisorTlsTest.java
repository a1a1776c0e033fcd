package hypercube.cluster.report;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.cluster.SecurityKeyGenerator;
import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.core.error.CodedException;
import hypercube.gateway.heartbeat.HostProbe;
import hypercube.gateway.http.HttpAnswer;
import hypercube.gateway.http.SmallHttpServer;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Supervisors of a secure cluster speak only with those who have its key. Their own module's tests have HDFS's older Netty. */
class SupervisorTlsTest {
    private static final Duration LONG = Duration.ofMinutes(2);

    @TempDir
    static Path ours;

    @TempDir
    static Path theirs;

    private final List<String> asked = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void makeKeys() throws Exception {
        SecurityKeyGenerator.make(spec(ours, 7070));
        SecurityKeyGenerator.make(spec(theirs, 7070));
    }

    @Test
    void aMemberIsAnswered() throws IOException {
        var bytes = new byte[3 << 20];
        new Random(1).nextBytes(bytes);
        Files.write(ours.resolve("segment"), bytes);
        try (var server = serve(ours)) {
            var spec = spec(ours, server.address().getPort());
            var first = spec.machines().subList(0, 1);
            assertEquals(first, new NodeStatusClient(spec).found(first));
            new HttpRequests(LONG, Map.of(), spec.tls()).download(url(server, "segment"), ours.resolve("copy"));
            assertArrayEquals(bytes, Files.readAllBytes(ours.resolve("copy")));
        }
    }

    @Test
    void anImpostorLearnsNothingAndIsNotBelieved() throws IOException {
        try (var impostor = new ServerSocket(0, 5, InetAddress.getLoopbackAddress())) {
            var spec = spec(ours, impostor.getLocalPort());
            var believed = CompletableFuture.supplyAsync(
                    () -> new NodeStatusClient(spec).found(spec.machines().subList(0, 1)));
            impostor.setSoTimeout((int) LONG.toMillis());
            try (var caller = impostor.accept()) {
                var heard = new String(caller.getInputStream().readNBytes(100), ISO_8859_1);
                caller.getOutputStream().write("HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\ntrue".getBytes(ISO_8859_1));
                assertFalse(heard.contains("/found"), heard);
                assertEquals(List.of(), believed.join());
            }
        }
    }

    @Test
    void aSupervisorOfAnotherClusterIsNotAsked() throws IOException {
        try (var server = serve(theirs)) {
            var spec = spec(ours, server.address().getPort());
            assertEquals(
                    List.of(), new NodeStatusClient(spec).found(spec.machines().subList(0, 1)));
            assertEquals(List.of(), asked);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"no TLS", "no key", "another key"})
    void aStrangerLearnsOnlyThatTheMachineLives(String kind) throws Exception {
        var key = spec(theirs, 7070).secrets().orElseThrow().key();
        var keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(
                KeyStore.getInstance(key.file().toFile(), key.password().toCharArray()),
                key.password().toCharArray());
        var tls = SSLContext.getInstance("TLS");
        tls.init(
                kind.equals("no key") ? null : keys.getKeyManagers(),
                InsecureTrustManagerFactory.INSTANCE.getTrustManagers(),
                null);
        var stranger = new HttpRequests(LONG, Map.of(), Optional.of(tls).filter(any -> !kind.equals("no TLS")));
        try (var server = serve(ours)) {
            assertThrows(IOException.class, () -> stranger.send("POST", url(server, "found")));
            assertEquals(List.of(), asked);
            assertFalse(new HostProbe(server.address().getPort(), LONG).isSilent("127.0.0.1"));
        }
    }

    @Test
    void aMissingOrForeignKeyIsNamed(@TempDir Path folder) throws IOException {
        var secrets = Files.createDirectory(folder.resolve("secrets"));
        Files.copy(ours.resolve("secrets/cluster.secret"), secrets.resolve("cluster.secret"));
        var spec = spec(folder, 7070);
        assertTrue(assertThrows(CodedException.class, () -> new NodeStatusClient(spec))
                .getMessage()
                .contains("cluster keys"));
        Files.copy(theirs.resolve("secrets/cluster.p12"), secrets.resolve("cluster.p12"));
        assertTrue(assertThrows(CodedException.class, () -> SecurityKeyGenerator.make(spec))
                .getMessage()
                .contains("another cluster.secret"));
    }

    private SmallHttpServer serve(Path cluster) throws IOException {
        var server = new SmallHttpServer(
                new InetSocketAddress("127.0.0.1", 0), LONG, spec(cluster, 7070).tls(), request -> {
                    asked.add(request.path());
                    return request.path().equals("/segment")
                            ? new HttpAnswer.Download(ours.resolve("segment"))
                            : new HttpAnswer.Text(200, "application/json", "true");
                });
        server.start();
        return server;
    }

    private static String url(SmallHttpServer server, String path) {
        return "127.0.0.1:" + server.address().getPort() + "/" + path;
    }

    private static ClusterSpec spec(Path folder, int port) {
        return ClusterFile.parse(
                "machines = m[1-3]\naddresses = 127.0.0.[1-3]\npatience.seconds = 600\nport.node = " + port, folder);
    }
}
