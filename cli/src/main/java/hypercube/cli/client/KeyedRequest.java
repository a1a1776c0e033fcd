package hypercube.cli.client;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.spark.sql.Row;

/**
 * A request for one new version. It always has a key, so it is safe to repeat at another gateway.
 *
 * @param ifVersion it is refused unless this is still the latest
 */
public record KeyedRequest(String key, Optional<Long> ifVersion) {
    public static KeyedRequest withNewKey() {
        return new KeyedRequest(UUID.randomUUID().toString(), Optional.empty());
    }

    /** Calls a procedure that takes a {@code key}, an {@code if_version} and an {@code id}. */
    public List<Row> call(
            String procedure,
            Map<String, Object> own,
            FailoverSession gateways,
            ProgressWatcher watcher,
            Consumer<GatewaySession> prepare) {
        return send("change", gateways, watcher, prepare, (gateway, common) -> {
            var arguments = new HashMap<>(own);
            arguments.putAll(common);
            return gateway.call("hypercube." + procedure, arguments);
        });
    }

    /**
     * Returns the answer once the version is saved. An attempt that has been sent is in doubt until a gateway gives the
     * version, or the attempt's own gateway answers that nothing was published. Doubt that remains is thrown as
     * OUTCOME_UNKNOWN.
     *
     * @param noun what the request is called in messages
     * @param prepare readies each gateway's session, and publishes nothing
     * @param request gets the arguments that all such requests have
     */
    <T> T send(
            String noun,
            FailoverSession gateways,
            ProgressWatcher watcher,
            Consumer<GatewaySession> prepare,
            BiFunction<GatewaySession, Map<String, Object>, T> request) {
        var inDoubt = new AtomicBoolean();
        try {
            return gateways.withFailover(gateway -> {
                prepare.accept(gateway);
                var id = UUID.randomUUID().toString();
                var arguments = new HashMap<String, Object>(Map.of("key", key, "id", id));
                ifVersion.ifPresent(version -> arguments.put("if_version", version));
                try {
                    return watcher.follow(gateway, id, () -> request.apply(gateway, arguments));
                } catch (RuntimeException failed) {
                    if (!GatewaySession.isAnswer(failed)) {
                        inDoubt.set(true);
                        if (!gateways.isEmbedded()) {
                            gateway.giveUp("its answer to a %s did not arrive".formatted(noun));
                        }
                    }
                    throw failed;
                }
            });
        } catch (RuntimeException thrown) {
            var failure = CodedFailure.of(thrown);
            if (inDoubt.get() || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                throw new CodedException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The %s may have been saved. Repeat it with --key %s, which %s it only once. (%s)"
                                .formatted(noun, key, noun.equals("load") ? "loads" : "makes", failure.message()));
            }
            throw failure.exception();
        }
    }
}
