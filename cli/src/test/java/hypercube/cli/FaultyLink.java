package hypercube.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.function.FailableConsumer;
import org.apache.commons.lang3.function.FailableRunnable;

/** A network path to a gateway, on which a test holds up chosen requests, and strikes before each goes on. */
final class FaultyLink implements AutoCloseable {
    private static final int PREFACE_BYTES = 24;
    private static final int HEADER_BYTES = 9;
    private static final int DATA_FRAME = 0;
    private static final int END_OF_STREAM = 1;

    private static final Pattern SESSION_ID = Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

    private record Trap(String words, FailableConsumer<HeldRequest, Exception> fault) {}

    private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    private final Queue<Trap> traps = new ConcurrentLinkedQueue<>();
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();
    private final List<String> cutSessions = new CopyOnWriteArrayList<>();
    private final List<FutureTask<Void>> struck = new CopyOnWriteArrayList<>();

    /** One connection, as a fault sees it while a request on it is held up. */
    final class HeldRequest {
        private final Socket client;
        private int stream;
        private String session;
        private volatile int damagedStream = -1;
        private volatile boolean cut;

        private HeldRequest(Socket client) {
            this.client = client;
        }

        /** The client sees its connection close. The gateway gets the request, and then hears no more of its session. */
        synchronized void cutOffTheClient() throws IOException {
            cut = true;
            cutSessions.add(session);
            client.shutdownOutput();
        }

        /** Flips a bit in the length of each message that answers the request. */
        void damageTheReply() {
            damagedStream = stream;
        }

        private synchronized void reply(byte[] frame) throws IOException {
            if (frame[3] == DATA_FRAME && streamOf(frame) == damagedStream && frame.length > HEADER_BYTES + 1) {
                frame[HEADER_BYTES + 1] ^= 64;
            }
            if (!cut) {
                client.getOutputStream().write(frame);
            }
        }
    }

    FaultyLink(int gatewayPort) throws IOException {
        untilClosed(() -> {
            while (true) {
                carry(listener.accept(), new Socket(InetAddress.getLoopbackAddress(), gatewayPort));
            }
        });
    }

    String url() {
        return "sc://127.0.0.1:" + listener.getLocalPort();
    }

    /** Strikes once, at the next request that has these words. Several faults strike in the order given. */
    FaultyLink before(String words, FailableConsumer<HeldRequest, Exception> fault) {
        traps.add(new Trap(words, fault));
        return this;
    }

    /** Waits for the faults that are under way, and fails unless every one has struck. */
    @Override
    public void close() throws Exception {
        try (listener) {
            assertEquals(List.of(), traps.stream().map(Trap::words).toList(), "No request had these words");
            for (FutureTask<Void> fault : struck) {
                fault.get();
            }
        } finally {
            sockets.forEach(IOUtils::closeQuietly);
        }
    }

    private void carry(Socket client, Socket gateway) throws IOException {
        for (Socket socket : List.of(client, gateway)) {
            socket.setTcpNoDelay(true);
            sockets.add(socket);
        }
        var connection = new HeldRequest(client);
        untilClosed(() -> {
            gateway.getOutputStream().write(client.getInputStream().readNBytes(PREFACE_BYTES));
            var requests = new HashMap<Integer, String>();
            while (true) {
                byte[] frame = frameFrom(client.getInputStream());
                String request = requests.merge(streamOf(frame), new String(frame, ISO_8859_1), String::concat);
                if (!connection.cut && cutSessions.stream().noneMatch(request::contains)) {
                    if (frame[3] == DATA_FRAME && (frame[4] & END_OF_STREAM) != 0) {
                        strike(connection, streamOf(frame), request);
                    }
                    gateway.getOutputStream().write(frame);
                }
            }
        });
        untilClosed(() -> {
            while (true) {
                connection.reply(frameFrom(gateway.getInputStream()));
            }
        });
    }

    private void strike(HeldRequest connection, int stream, String text) {
        Trap next = traps.peek();
        if (next != null && text.contains(next.words()) && traps.remove(next)) {
            connection.stream = stream;
            connection.session =
                    SESSION_ID.matcher(text).results().findFirst().orElseThrow().group();
            var fault = new FutureTask<Void>(() -> {
                next.fault().accept(connection);
                return null;
            });
            struck.add(fault);
            fault.run();
        }
    }

    /** One frame of HTTP/2, with its header. */
    private static byte[] frameFrom(InputStream in) throws IOException {
        byte[] header = IOUtils.readFully(in, HEADER_BYTES);
        int length = ByteBuffer.wrap(header).getInt() >>> Byte.SIZE;
        byte[] frame = Arrays.copyOf(header, HEADER_BYTES + length);
        IOUtils.readFully(in, frame, HEADER_BYTES, length);
        return frame;
    }

    private static int streamOf(byte[] frame) {
        return ByteBuffer.wrap(frame).getInt(HEADER_BYTES - Integer.BYTES);
    }

    private static void untilClosed(FailableRunnable<IOException> work) {
        var thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // One end has hung up.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
