package hypercube.cli.client;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;

/** One {@code TABLE=PATH} of a load. A plain path is on this machine; a URL is read by the cluster. */
public record Source(String table, String path) {
    public static Source parse(String argument) {
        var parts = argument.split("=", 2);
        if (parts.length < 2 || parts[0].isEmpty() || parts[1].isEmpty()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "'%s' is not TABLE=PATH. Write, for example, transfers=transfers.csv.".formatted(argument));
        }
        // The shell expands a tilde only at the start of a word.
        return new Source(parts[0], parts[1].replaceFirst("^~(?=/)", System.getProperty("user.home")));
    }

    /** Where the cluster finds the data, after an upload if it cannot see this machine's files. */
    String urlFor(Gateways gateways) {
        if (Destination.isUrl(path)) {
            return path;
        }
        var local = Path.of(path).toAbsolutePath().normalize();
        if (gateways.seeLocalFiles()) {
            return "file:" + local;
        }
        if (!Files.isReadable(local) || Upload.dataFilesIn(local).isEmpty()) {
            throw new CodedException(
                    ErrorCode.FILE_NOT_FOUND,
                    "There is no readable file at %s on this machine. For a path on the cluster, give a URL."
                            .formatted(path));
        }
        return gateways.withFailover(gateway -> Upload.of(local, gateway, gateways.progress()));
    }
}
