package hypercube.gateway.access;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewayFiles;
import hypercube.store.disk.LocationParser;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.Path;

/** Decides where a user may write results and read them back. An analyst may do so only below their own folder. */
public record ResultPathGuard(Path results) {
    /** Names that mean the same to every file system and to Spark: no globs, escapes, or steps upwards. */
    private static final Pattern PLAIN = Pattern.compile("(/[\\p{L}\\p{N}_][\\p{L}\\p{N}_ .=+@-]*+)++/?");

    public Path home(User user) {
        return new Path(results, user.name());
    }

    /** A URL or an absolute path stands as it is; a relative one lies in the user's own folder. */
    public Path resolve(User user, String place) {
        boolean relative = !place.startsWith("/") && !place.contains(":");
        String url = relative ? home(user) + "/" + place : place;
        check(user, url);
        if (place.isBlank() || !GatewayFiles.canName(place)) {
            throw new CodedException(ErrorCode.BAD_OPTION, "'" + place + "' is neither a path nor a URL.");
        }
        Path path = LocationParser.result(url);
        if ("hdfs".equals(path.toUri().getScheme()) && path.toUri().getPath().contains(":")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "HDFS allows no colon in a name, so '" + place + "' needs another.");
        }
        return path;
    }

    public void check(User user, String url) {
        String home = home(user).toString();
        boolean own = url.startsWith(home)
                && PLAIN.matcher(url.substring(home.length())).matches();
        if (!own && !user.mayDoAnything()) {
            throw user.forbidden("use %s, only plain names below %s/".formatted(url, home));
        }
    }
}
