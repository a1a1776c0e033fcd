package hypercube.cli.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.ResultDestination;
import hypercube.gateway.CodedFailure;
import hypercube.store.error.ErrorCode;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Answers a query by copying the published result of an equal one.
 *
 * <p>A result's own report says which plan it answers, and is read again before each copy. So a result of an earlier
 * client serves as well as a new one, and one that was made with other settings, or has been removed, does not.
 */
final class ResultCopier {
    static final String DIGEST = "plan_digest";
    static final String COPIED_FROM = "copied_from";

    private final ResultDestination out;
    private final Map<String, String> namesByDigest = new ConcurrentHashMap<>();

    ResultCopier(ResultDestination out) {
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
    Optional<ObjectNode> copy(PendingQuery query, String id, GatewaySession gateway, FailoverSession gateways) {
        return query.digest()
                .flatMap(digest -> Optional.ofNullable(namesByDigest.get(digest))
                        .flatMap(original -> {
                            try {
                                return copy(original, digest, query.name(), id, gateway, gateways);
                            } catch (RuntimeException thrown) {
                                if (CodedFailure.of(thrown).code() == ErrorCode.FAILED) {
                                    // The original may be damaged, so the next attempt runs the query itself.
                                    namesByDigest.remove(digest, original);
                                }
                                throw thrown;
                            }
                        }));
    }

    private Optional<ObjectNode> copy(
            String original, String digest, String name, String id, GatewaySession gateway, FailoverSession gateways) {
        return out.resolve(original)
                .report(gateways)
                .filter(report -> report.path(DIGEST).asText().equals(digest))
                .map(report -> out.publishCopy(gateway, original, name, asCopy(report, original, id)));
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
