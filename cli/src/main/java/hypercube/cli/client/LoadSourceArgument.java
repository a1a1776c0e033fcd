package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.LocationParser;
import hypercube.store.input.FileListing;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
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

    /** Where the cluster finds each source's data, after an upload if it needs one. All are listed before any is uploaded. */
    static List<Located> locate(List<LoadSourceArgument> sources, FailoverSession gateways, Uploads uploads) {
        Iterator<FileListing> listings = list(sources.stream()
                        .filter(source -> source.needsUpload(gateways))
                        .toList())
                .iterator();
        return sources.stream()
                .map(source -> source.needsUpload(gateways)
                        ? source.upload(listings.next(), uploads)
                        : new Located(source.table, source.url(), source.path, Optional.empty()))
                .toList();
    }

    private String url() {
        return LocationParser.isUrl(path) ? path : "file:" + LocationParser.absolute(Path.of(path));
    }

    private Located upload(FileListing listing, Uploads uploads) {
        String copy = uploads.send(listing);
        listing.requireUnchanged();
        return new Located(table, copy, listing.base().toUri().getPath(), Optional.of(listing.size()));
    }

    private static List<FileListing> list(List<LoadSourceArgument> sources) {
        List<String> urls = sources.stream().map(LoadSourceArgument::url).toList();
        try {
            return urls.isEmpty() ? List.of() : FileListing.ofAll(urls, new Configuration());
        } catch (CodedException refusal) {
            String reason = refusal.reason();
            for (LoadSourceArgument source : sources) {
                reason = reason.replace(source.url(), source.path);
            }
            throw new CodedException(
                    refusal.code(), reason + " (A plain path is on this machine. For one on the cluster, give a URL.)");
        }
    }
}
