package hypercube.cli;

import hypercube.cli.client.ChangeReceipt;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.KeyedRequest;
import hypercube.cli.client.ProgressWatcher;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import picocli.CommandLine.Option;

/** The options of whatever publishes a version. */
final class PublishOptions {
    private final String randomKey = UUID.randomUUID().toString();

    @Option(
            names = "--key",
            paramLabel = "TEXT",
            description = "Repeating a load or a change with the same key returns the first one's version.")
    String key;

    @Option(
            names = "--if-version",
            paramLabel = "V",
            description = "Refuse to change anything if the latest version is no longer V. An empty store's is 0.")
    Long ifVersion;

    boolean areGiven() {
        return key != null || ifVersion != null;
    }

    KeyedRequest request() {
        return new KeyedRequest(key == null ? randomKey : key, Optional.ofNullable(ifVersion));
    }

    /** Calls a procedure that answers as {@code change} does, and prints its receipt. */
    void publish(
            String procedure,
            Map<String, Object> arguments,
            Console console,
            FailoverSession gateways,
            ProgressWatcher watcher) {
        var saved = new ChangeReceipt(request()
                .call(procedure, arguments, gateways, watcher, gateway -> {})
                .get(0));
        Map<String, Object> fields = saved.fields();
        fields.put("key", request().key());
        console.receipt(fields, saved.text());
    }
}
