package hypercube.store.disk;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.util.regex.Pattern;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.UnsupportedFileSystemException;

/** Reads the paths and URLs that users give. One that cannot be used as it is meant is refused with BAD_OPTION. */
public final class LocationParser {
    private static final Pattern URL = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*:/");

    private LocationParser() {}

    public static boolean isUrl(String location) {
        return URL.matcher(location).lookingAt();
    }

    /** A path on this machine. Java by itself would take {@code s3a://bucket} for a folder named {@code s3a:}. */
    public static java.nio.file.Path local(String location) {
        if (isUrl(location)) {
            throw refusal("'%s' is a URL, but only a path on this machine can be used here.", location);
        }
        return java.nio.file.Path.of(location);
    }

    /** The absolute path without dots. As for the operating system, {@code ..} after a link leads above its target. */
    public static java.nio.file.Path absolute(java.nio.file.Path path) {
        var resolved = path.toAbsolutePath().getRoot();
        for (var name : path.toAbsolutePath()) {
            if (name.toString().equals("..") && Files.isSymbolicLink(resolved)) {
                try {
                    resolved = resolved.toRealPath();
                } catch (IOException broken) {
                    throw refusal("Cannot use '%s', since the link %s leads nowhere.", path, resolved);
                }
            }
            resolved = resolved.resolve(name).normalize();
        }
        return resolved;
    }

    public static boolean isObjectStore(Path path) {
        return "s3a".equals(path.toUri().getScheme());
    }

    /** A place for a result, which may also be in S3. */
    public static Path result(String location) {
        Path path = parsed(location);
        return isObjectStore(path) ? path : writable(location);
    }

    /** A place for what is published by a rename, which object stores do not make atomic. */
    public static Path writable(String location) {
        Path path = parsed(location);
        URI uri = path.toUri();
        boolean local = uri.getScheme() == null || uri.getScheme().equals("file");
        if (local && uri.getAuthority() != null) {
            throw refusal("'%s' names a host. Write a local folder as file:///path, with three slashes.", location);
        }
        if (!local && !uri.getScheme().equals("hdfs")) {
            throw refusal(
                    "Cannot write to '%s'. Give a local folder or an hdfs:// URL, where a rename is known to be atomic. A result may also go to s3a://.",
                    location);
        }
        return "file".equals(uri.getScheme()) && location.contains("..") ? onDisk(location) : path;
    }

    /** The root of a store, with its scheme. One that is given without lies on this machine. */
    public static Path store(String location) {
        Path path = writable(location);
        return path.toUri().getScheme() == null ? onDisk(location) : path;
    }

    /** A local path or file: URL, made {@link #absolute}. Hadoop would take its dots out as text, without a look at links. */
    public static Path onDisk(String location) {
        var path = java.nio.file.Path.of(location.replaceFirst("^file:(//[^/]*)?", ""));
        return new Path("file", null, absolute(path).toString());
    }

    public static FileSystem fileSystemOf(Path path, Configuration hadoop) {
        try {
            return path.getFileSystem(hadoop);
        } catch (IOException | RuntimeException failure) {
            Throwable cause = ExceptionUtils.getRootCause(failure);
            boolean missing =
                    cause instanceof UnsupportedFileSystemException || cause instanceof ClassNotFoundException;
            String why = missing
                    ? "no file system is installed for " + path.toUri().getScheme() + " URLs"
                    : cause.toString();
            throw refusal("Cannot use '%s': %s.", path, why);
        }
    }

    private static Path parsed(String location) {
        try {
            return new Path(location);
        } catch (IllegalArgumentException malformed) {
            throw refusal("'%s' is neither a path nor a URL.", location);
        }
    }

    private static CodedException refusal(String format, Object... values) {
        return new CodedException(ErrorCode.BAD_OPTION, format.formatted(values));
    }
}
