package hypercube.store.version;

import hypercube.core.layout.LayoutDesign;
import hypercube.store.disk.StoreDisk;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;
import org.apache.hadoop.fs.ChecksumException;

/**
 * The design of the standing layout. It is a cache that the next night writes again, so it is written in place, and
 * anybody may delete it.
 */
public record LayoutDesignFile(StoreDisk disk, VersionHistory history) {
    public static final String FOLDER = "layout";

    private static final String NAME = FOLDER + "/design";

    /** The version and its load tell this store from any other. */
    private record Fields(long version, String load, LayoutDesign design) {}

    /** Empty if it is missing, torn, damaged, of another format, or another store's. */
    public Optional<LayoutDesign> read() throws IOException {
        Optional<Fields> found;
        try {
            found = SealedJson.FIRST.read(disk.read(NAME), Fields.class);
        } catch (FileNotFoundException | ChecksumException unusable) {
            return Optional.empty();
        }
        return found.isPresent() && isOfThisStore(found.get()) ? found.map(Fields::design) : Optional.empty();
    }

    /** Before the first load it writes nothing. */
    public void write(LayoutDesign design) throws IOException {
        for (LoadVersion latest : history.latestVersion().stream().toList()) {
            disk.makeFolder(FOLDER);
            disk.delete(NAME);
            disk.write(NAME, SealedJson.FIRST.write(new Fields(latest.number(), latest.load(), design)));
            disk.sync(FOLDER);
        }
    }

    private boolean isOfThisStore(Fields fields) throws IOException {
        return fields.version > 0
                && fields.version <= history.latest()
                && history.manifest(fields.version).load().equals(fields.load);
    }
}
