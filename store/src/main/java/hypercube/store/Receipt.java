package hypercube.store;

import hypercube.store.version.LoadVersion;
import java.util.Optional;

/**
 * The answer to a request for a new version.
 *
 * @param repeated whether an earlier request with the same key published the version, so that this one did nothing
 * @param change what a statement did, unless it was repeated
 */
public record Receipt(LoadVersion version, boolean repeated, Optional<TableChangeSummary> change) {
    Receipt(LoadVersion version, boolean repeated) {
        this(version, repeated, Optional.empty());
    }
}
