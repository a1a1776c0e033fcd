package hypercube.store;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.version.LoadVersion;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The rule for expiry: a version stays while it is among the last few, or young, or pinned. */
public record RetentionPolicy(int keepLast, Duration keepYoungerThan) {
    public RetentionPolicy {
        if (keepLast < 1 || keepYoungerThan.isNegative()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "Retention must keep at least one version, and its age cannot be negative.");
        }
    }

    /** @param versions oldest first */
    List<LoadVersion> due(List<LoadVersion> versions, Instant now) {
        return versions.stream()
                .limit(Math.max(0, versions.size() - keepLast))
                .filter(version -> keepYoungerThan.isZero()
                        || Duration.between(version.publishedAt(), now).compareTo(keepYoungerThan) >= 0)
                .toList();
    }
}
