package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.since.Since;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.version.VersionPin;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;

/**
 * {@code SINCE VERSION 7} in front of a query, which is what {@code --since} sends. As a part of the text it is audited,
 * and tells a night's results from those of another.
 *
 * @param query the rest of the text
 */
public record SinceClause(long version, String query) {
    private static final Pattern CLAUSE = Pattern.compile("(?i)\\s*+SINCE\\s++VERSION\\s++(\\d{1,18})\\s");

    static Optional<SinceClause> in(String sql) {
        Matcher clause = SqlLexer.afterComments(CLAUSE, sql);
        return clause.lookingAt()
                ? Optional.of(new SinceClause(Long.parseLong(clause.group(1)), sql.substring(clause.end())))
                : Optional.empty();
    }

    public String text() {
        return "SINCE VERSION " + version + " " + query;
    }

    /** The version need not be kept any longer, but one that is still to come is a mistake. */
    private void requireNotAfter(long read) {
        if (version > read) {
            throw new CodedException(
                    ErrorCode.UNKNOWN_VERSION,
                    "Nothing can be new since version %d, because version %d is read.".formatted(version, read));
        }
    }

    LogicalPlan around(LogicalPlan parsed, SparkSession session) {
        PlanningGuard.requireQuery(parsed);
        VersionCatalog.of(session).pin(session).ifPresent(pinned -> {
            try (VersionPin pin = pinned) {
                requireNotAfter(pin.version().number());
            }
        });
        return new Since(version, parsed);
    }
}
