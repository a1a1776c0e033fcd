package hypercube.gateway.connections;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.common.net.HostAndPort;
import hypercube.gateway.GatewayFiles;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The addresses of a gateway's clients, kept for its successor.
 *
 * @param folder on this machine, with an empty file for each. Adding one waits for no other machine.
 * @param copy in the store, a moment behind, for a machine that returns without its disk
 */
record ClientAddressLog(Path folder, org.apache.hadoop.fs.Path copy) {
    private static final int MAX_COPY_BYTES = 1 << 20;

    /** Returns once the entry would survive a power loss. */
    void add(InetSocketAddress client) throws IOException {
        Files.write(folder.resolve(name(client)), new byte[0]);
        try (var names = FileChannel.open(folder)) {
            names.force(true);
        }
    }

    void remove(InetSocketAddress client) {
        folder.resolve(name(client)).toFile().delete();
    }

    List<InetSocketAddress> read() throws IOException {
        try (var files = Files.list(Files.createDirectories(folder))) {
            return addresses(files.map(file -> file.getFileName().toString()));
        }
    }

    List<InetSocketAddress> readCopy() throws IOException {
        try {
            return addresses(new String(GatewayFiles.read(copy, 0, MAX_COPY_BYTES), UTF_8).lines());
        } catch (FileNotFoundException neverWritten) {
            return List.of();
        }
    }

    void writeCopy(Set<InetSocketAddress> clients) throws IOException {
        GatewayFiles.replace(copy, clients.stream().map(ClientAddressLog::name).collect(joining("\n")));
    }

    private static String name(InetSocketAddress client) {
        return HostAndPort.fromParts(client.getAddress().getHostAddress(), client.getPort())
                .toString();
    }

    private static List<InetSocketAddress> addresses(Stream<String> names) {
        return names.filter(name -> name.matches("([\\d.]+|\\[.+]):\\d{1,5}"))
                .map(HostAndPort::fromString)
                .map(client -> new InetSocketAddress(client.getHost(), client.getPort()))
                .toList();
    }
}
