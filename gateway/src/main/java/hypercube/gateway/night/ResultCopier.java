package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers a query by copying the published result of an equal one.
 *
 * <p>A result's own report says which plan it answers, and is read again before each copy. So a result of an earlier
 * client serves as well as a new one, and one that was made with other settings, or has been removed, does not.
 */
public final class ResultCopier {
    static final String DIGEST = "plan_digest";
    public static final String COPIED_FROM = "copied_from";

    private final NightFolder out;
    private final BatchEngine engine;
    private final Map<String, String> namesByDigest = new ConcurrentHashMap<>();

    ResultCopier(NightFolder out, BatchEngine engine) {
        this.engine = engine;
        this.out = out;
    }

    /** Learns of a result that has been published. */
    void add(String name, JsonNode report) {
        if (report.hasNonNull(DIGEST)) {
            namesByDigest.merge(
                    report.get(DIGEST).asText(), name, (known, added) -> report.has(COPIED_FROM) ? known : added);
        }
    }

    boolean hasResultFor(PendingQuery query) {
        return query.digest().filter(namesByDigest::containsKey).isPresent();
    }

    /** Publishes a copy as the run {@code id}, and returns its report. Empty if there is nothing to copy. */
    Optional<ObjectNode> copy(PendingQuery query, String id) throws IOException {
        String original = query.digest().map(namesByDigest::get).orElse(null);
        if (original == null) {
            return Optional.empty();
        }
        String digest = query.digest().get();
        try {
            Optional<ObjectNode> copy = out.report(original)
                    .filter(report -> report.path(DIGEST).asText().equals(digest))
                    .map(report -> asCopy(report, original, id));
            copy.ifPresent(report -> out.publishCopy(original, query.name(), report, engine));
            return copy;
        } catch (IOException | RuntimeException thrown) {
            if (CodedFailure.of(thrown).code() == ErrorCode.FAILED) {
                // The original may be damaged, so the next attempt runs the query itself.
                namesByDigest.remove(digest, original);
            }
            throw thrown;
        }
    }

    /** The estimate and the ledger stay, since they tell how the rows were found. The copy itself cost the engine nothing. */
    private static ObjectNode asCopy(ObjectNode report, String original, String id) {
        report.put("id", id).put(COPIED_FROM, original);
        report.put("physical_rows", 0).put("other_rows", 0).put("network_bytes", 0);
        report.put("queued_seconds", 0);
        report.putArray("seconds").add(0);
        return report;
    }
}
