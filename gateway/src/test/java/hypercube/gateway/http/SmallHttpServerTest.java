package hypercube.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class SmallHttpServerTest {
    private static final Duration FOR_EVER = Duration.ofMinutes(10);
    private static final String UNFINISHED = "GET /ready HT";
    private static final String FINISHED = "GET /ready?x=1 HTTP/1.1\r\nName: ann\r\n\r\n";

    private final List<Socket> sockets = new ArrayList<>();
    private SmallHttpServer server;

    @AfterEach
    void close() throws IOException {
        server.close();
        for (var socket : sockets) {
            socket.close();
        }
    }

    @Test
    void noNumberOfUnfinishedRequestsSilencesIt() throws IOException {
        start(FOR_EVER, SmallHttpServerTest::echo);
        var oldest = send("");
        for (int i = 0; i < SmallHttpServer.MOST_CONNECTIONS + 100; i++) {
            send(i % 2 == 0 ? UNFINISHED : "POST /ready HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n");
        }
        assertTrue(read(send(FINISHED)).endsWith("GET /ready"));
        assertEquals("", read(oldest));
    }

    @Test
    void anUnfinishedRequestIsGivenUp() throws IOException {
        start(Duration.ofMillis(50), SmallHttpServerTest::echo);
        assertEquals("", read(send("")));
    }

    /** Each would otherwise be held, at up to a hundred times its size, for as long as the caller may take. */
    @ParameterizedTest
    @MethodSource
    void aRequestThatWouldFillTheHeapIsDroppedAtOnce(String request) throws IOException {
        start(FOR_EVER, SmallHttpServerTest::echo);
        try {
            read(send(request));
        } catch (SocketException reset) {
            // It was dropped with bytes unread. A time-out is no such exception.
        }
    }

    static Stream<Named<String>> aRequestThatWouldFillTheHeapIsDroppedAtOnce() {
        return Stream.of(
                Named.of("tiny headers", "GET / HTTP/1.1\r\n" + "a:\r\n".repeat(400)),
                Named.of("a long header", "GET / HTTP/1.1\r\na: " + "b".repeat(SmallHttpServer.MOST_BYTES)),
                Named.of("refusals to send", "POST / HTTP/1.1\r\nContent-Length: 1\r\n\r\nx".repeat(40)));
    }

    /** A browser's cookies or a scraper's token can make a request long. */
    @Test
    void aLongRequestIsServedOrToldThatItIsTooLong() throws IOException {
        start(FOR_EVER, SmallHttpServerTest::echo);
        String request = "GET /ready HTTP/1.1\r\nCookie: %s\r\nName: ann\r\n\r\n";
        assertTrue(read(send(request.formatted("c".repeat(8000)))).endsWith("GET /ready"));
        assertTrue(read(send(request.formatted("c".repeat(200_000)))).startsWith("HTTP/1.1 431"));
    }

    @Test
    void itSendsFiles(@TempDir Path folder) throws IOException {
        var contents = "0123456789".repeat(1_000_000);
        var file = Files.writeString(folder.resolve("file"), contents);
        start(FOR_EVER, request -> new HttpAnswer.Download(file));
        assertTrue(read(send(FINISHED)).endsWith("\r\n\r\n" + contents));
    }

    @Test
    void failuresAndNonsenseAreAnswered() throws IOException {
        start(FOR_EVER, request -> {
            throw new IOException("the disk has gone");
        });
        assertTrue(read(send(FINISHED)).startsWith("HTTP/1.1 500"));
        assertTrue(read(send("nonsense\r\n\r\n")).startsWith("HTTP/1.1 400"));
    }

    @Test
    void aPortThatIsTakenIsRefused() throws IOException {
        start(FOR_EVER, SmallHttpServerTest::echo);
        assertThrows(
                IOException.class,
                () -> new SmallHttpServer(server.address(), FOR_EVER, Optional.empty(), SmallHttpServerTest::echo));
    }

    private static HttpAnswer echo(SmallHttpServer.Request request) {
        return new HttpAnswer.Text(200, "text/plain", String.join(" ", request.method(), request.path()));
    }

    private void start(Duration longestRequest, SmallHttpServer.Handler handler) throws IOException {
        server = new SmallHttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), longestRequest, Optional.empty(), handler);
        server.start();
    }

    private Socket send(String request) throws IOException {
        var socket = new Socket(server.address().getAddress(), server.address().getPort());
        sockets.add(socket);
        socket.setSoTimeout(60_000);
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    private static String read(Socket socket) throws IOException {
        return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
}
