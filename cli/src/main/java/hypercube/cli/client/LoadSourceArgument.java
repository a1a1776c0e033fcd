package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.LocationParser;
import hypercube.store.input.FileListing;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;

/** One {@code TABLE=PATH} of a load. A plain path is on this machine; a URL is read by the cluster. */
public record LoadSourceArgument(String table, String path) {
    /**
     * @param shownAs what stands for the URL in messages
     * @param uploaded what the cluster must find at the URL, if the files were uploaded
     */
    record Located(String table, String url, String shownAs, Optional<FileListing.Size> uploaded) {}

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

    /** Whether the cluster cannot see the files unless they are uploaded. */
    boolean needsUpload(FailoverSession gateways) {
        return !LocationParser.isUrl(path) && !gateways.seeLocalFiles();
    }

    /** Where the cluster finds the data, after an upload if it needs one. */
    Located locate(FailoverSession gateways) {
        String url = LocationParser.isUrl(path) ? path : "file:" + LocationParser.absolute(Path.of(path));
        if (!needsUpload(gateways)) {
            return new Located(table, url, path, Optional.empty());
        }
        FileListing listing = list(url);
        String copy = gateways.withFailover(gateway -> FileUpload.of(listing, gateway, gateways.progress()));
        listing.requireUnchanged();
        return new Located(table, copy, listing.base().toUri().getPath(), Optional.of(listing.size()));
    }

    private FileListing list(String url) {
        try {
            return FileListing.of(url, new Configuration());
        } catch (CodedException refusal) {
            throw new CodedException(
                    refusal.code(),
                    refusal.reason().replace(url, path)
                            + " (A plain path is on this machine. For one on the cluster, give a URL.)");
        }
    }
}
