package hypercube.spark.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.NavigableSet;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * One query of a batch.
 *
 * @param name its result's path within the batch's folder
 * @param sql null if the submitter could not read the query's file
 */
public record BatchQuery(String name, String sql) {
    /** The first-level folder. Queries outside any folder count as one analyst's. */
    public String analyst() {
        return name.contains("/") ? name.substring(0, name.indexOf('/')) : ".";
    }

    /** A run's id begins with a hash of the text and its settings, so a result's report tells which question it answers. */
    String newRunId(String settings) {
        return idPrefix(settings) + UUID.randomUUID();
    }

    boolean isAnsweredBy(String runId, String settings) {
        return runId.startsWith(idPrefix(settings));
    }

    /** @param names those of all the batch's queries */
    void requireWellFormed(NavigableSet<String> names) {
        String inside = names.ceiling(name + "/");
        if (sql == null) {
            throw new CodedException(ErrorCode.CORRUPT_FILE, name + ".sql cannot be read as text in UTF-8.");
        } else if (Stream.of(name.split("/", -1)).anyMatch(Set.of("", ".", "..")::contains)) {
            throw new CodedException(ErrorCode.BAD_OPTION, "'%s' is not a plain relative name.".formatted(name));
        } else if (inside != null && inside.startsWith(name + "/")) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "Its result's folder would also hold that of %s.sql. Rename one of them.".formatted(inside));
        }
    }

    private String idPrefix(String settings) {
        return DigestUtils.sha256Hex(settings + sql).substring(0, 12) + "-";
    }
}
