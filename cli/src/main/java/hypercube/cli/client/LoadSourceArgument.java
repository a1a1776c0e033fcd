package hypercube.cli.client;

import hypercube.store.disk.LocationParser;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;

/** One {@code TABLE=PATH} of a load. A plain path is on this machine; a URL is read by the cluster. */
public record LoadSourceArgument(String table, String path) {
    public static LoadSourceArgument parse(String argument) {
        var parts = argument.split("=", 2);
        if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' is not TABLE=PATH. Write, for example, transfers=transfers.csv.".formatted(argument));
        }
        // The shell expands a tilde only at the start of a word.
        return new LoadSourceArgument(parts[0], parts[1].replaceFirst("^~(?=/)", System.getProperty("user.home")));
    }

    /** Where the cluster finds the data, after an upload if it cannot see this machine's files. */
    List<String> urlsFor(FailoverSession gateways) {
        if (LocationParser.isUrl(path)) {
            return List.of(path);
        }
        var local = Path.of(path).toAbsolutePath().normalize();
        if (gateways.seeLocalFiles()) {
            return List.of("file:" + local);
        }
        var matches = (Files.exists(local) ? Stream.of(local) : matchesOf(local))
                .filter(match -> Files.isReadable(match)
                        && !FileUpload.dataFilesIn(match).isEmpty())
                .toList();
        if (matches.isEmpty()) {
            throw new CodedException(
                    ErrorCode.FILE_NOT_FOUND,
                    "There is no readable file at %s on this machine. For a path on the cluster, give a URL."
                            .formatted(path));
        }
        return matches.stream()
                .map(match -> gateways.withFailover(gateway -> FileUpload.of(match, gateway, gateways.progress())))
                .toList();
    }

    /** Wildcards mean here what they mean to the store. */
    private static Stream<Path> matchesOf(Path pattern) {
        try {
            var found = FileSystem.getLocal(new Configuration())
                    .globStatus(new org.apache.hadoop.fs.Path("file", null, pattern.toString()));
            return Stream.ofNullable(found)
                    .flatMap(Stream::of)
                    .map(match -> Path.of(match.getPath().toUri().getPath()));
        } catch (IOException malformed) {
            return Stream.empty();
        }
    }
}
