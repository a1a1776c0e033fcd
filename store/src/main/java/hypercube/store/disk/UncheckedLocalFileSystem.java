package hypercube.store.disk;

import java.net.URI;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** The local disk under a scheme of its own, by which Spark reads a sound file and ignores its wrong checksum file. */
public final class UncheckedLocalFileSystem extends RawLocalFileSystem {
    private static final String SCHEME = "hypercube-unchecked";

    public static void addTo(Configuration hadoop) {
        hadoop.set("fs." + SCHEME + ".impl", UncheckedLocalFileSystem.class.getName());
    }

    public static Path pathOf(Path local) {
        return new Path(SCHEME, null, local.toUri().getPath());
    }

    @Override
    public URI getUri() {
        return URI.create(SCHEME + ":///");
    }

    @Override
    public String getScheme() {
        return SCHEME;
    }
}
