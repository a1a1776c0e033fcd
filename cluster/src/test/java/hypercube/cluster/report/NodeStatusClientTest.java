package hypercube.cluster.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.sun.net.httpserver.HttpServer;
import hypercube.cluster.spec.ClusterFile;
import hypercube.core.error.CodedException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeStatusClientTest {
    @TempDir
    private Path folder;

    @Test
    void aLossIsAcceptedOnlyIfEveryOtherCoordinatorHasHeard() throws IOException {
        assertEquals(List.of("b", "c"), acceptLossWhereOnlyAAnswers("[\"b\", \"c\"]"));
        assertEquals(List.of(), acceptLossWhereOnlyAAnswers("[]"));
        var failure = assertThrows(CodedException.class, () -> acceptLossWhereOnlyAAnswers("[\"b\"]"));
        assertTrue(failure.getMessage().contains("c did not answer"), failure.getMessage());
    }

    private List<String> acceptLossWhereOnlyAAnswers(String answer) throws IOException {
        var node = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
        node.createContext("/", exchange -> {
            exchange.sendResponseHeaders(200, answer.length());
            exchange.getResponseBody().write(answer.getBytes(UTF_8));
            exchange.close();
        });
        node.start();
        try {
            var file = Files.writeString(folder.resolve("cluster.conf"), """
                    secure = false
                    patience.seconds = 240
                    machines = a, b, c
                    addresses = 127.0.0.1, 127.0.0.2, 127.0.0.3
                    port.node = %d""".formatted(
                            node.getAddress().getPort()));
            return new NodeStatusClient(ClusterFile.read(file)).acceptLoss();
        } finally {
            node.stop(0);
        }
    }
}
