package hypercube.cli.client;

import hypercube.gateway.Restarts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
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
        return Restarts.afterLosses(
                gateways.progress()::note,
                () -> send("change", gateways, watcher, prepare, (gateway, common) -> {
                    var arguments = new HashMap<>(own);
                    arguments.putAll(common);
                    return gateway.call("hypercube." + procedure, arguments);
                }));
    }

    /**
     * Returns the answer once the version is saved. {@link RepeatableWrite} says when the outcome is unknown.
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
        String advice = "Repeat it with --key %s, which %s it only once."
                .formatted(key, noun.equals("load") ? "loads" : "makes");
        return new RepeatableWrite(noun, advice).send(gateways, prepare, gateway -> {
            var id = UUID.randomUUID().toString();
            var arguments = new HashMap<String, Object>(Map.of("key", key, "id", id));
            ifVersion.ifPresent(version -> arguments.put("if_version", version));
            return watcher.follow(gateway, id, () -> request.apply(gateway, arguments));
        });
    }
}
