package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Optional;

/**
 * What any request for a new version may come with.
 *
 * @param key if an earlier request had the same, its version is returned and nothing is changed
 * @param ifVersion the request is refused unless this is still the latest version; 0 stands for an empty store
 * @param isKeyRecent whether the key was made up after {@link Store#beginServing}, so that no older version need be searched
 */
public record PublishConditions(Optional<String> key, Optional<Long> ifVersion, boolean isKeyRecent) {
    public static final PublishConditions NONE = new PublishConditions(Optional.empty(), Optional.empty());

    public PublishConditions {
        key.ifPresent(LoadSpec::requireValidKey);
    }

    public PublishConditions(Optional<String> key, Optional<Long> ifVersion) {
        this(key, ifVersion, false);
    }

    void requireLatest(long latest) {
        if (ifVersion.isPresent() && ifVersion.get() != latest) {
            throw new CodedException(
                    ErrorCode.VERSION_CONFLICT,
                    "The latest version is %d, and not %d, so nothing was changed.".formatted(latest, ifVersion.get()));
        }
    }
}
