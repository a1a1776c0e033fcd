package hypercube.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import hypercube.cli.client.LoadSourceArgument.Located;
import hypercube.gateway.CodedFailure;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import hypercube.store.input.CsvOptions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;

/** A request for one new version. It always has a key, so it is safe to repeat at another gateway. */
public record LoadRequest(List<LoadSourceArgument> sources, boolean append, String key, CsvOptions csv) {
    public LoadRequest(List<LoadSourceArgument> sources, boolean append, String key) {
        this(sources, append, key, CsvOptions.NONE);
    }

    /**
     * Returns the version once it is saved. An attempt that has been sent is in doubt until a gateway gives the version, or
     * the attempt's own gateway answers that nothing was published. Doubt that remains is thrown as OUTCOME_UNKNOWN.
     */
    public LoadReceipt run(FailoverSession gateways, ProgressWatcher watcher) {
        // A repeat does not look at its files, which may be gone by now.
        if (sources.stream().anyMatch(source -> source.needsUpload(gateways))) {
            Long earlier = gateways.withFailover(gateway -> gateway.call("loaded", Map.of("key", key)))
                    .get(0)
                    .getAs("version");
            if (earlier != null) {
                return new LoadReceipt(earlier, List.of());
            }
        }
        var located = sources.stream().map(source -> source.locate(gateways)).toList();
        var inDoubt = new AtomicBoolean();
        try {
            return gateways.withFailover(gateway -> {
                var id = UUID.randomUUID().toString();
                try {
                    return watcher.follow(gateway, id, () -> send(located, gateway, id));
                } catch (RuntimeException failed) {
                    if (!GatewaySession.isAnswer(failed)) {
                        inDoubt.set(true);
                        if (!gateways.isEmbedded()) {
                            gateway.giveUp("its answer to a load did not arrive");
                        }
                    }
                    throw failed;
                }
            });
        } catch (RuntimeException thrown) {
            var failure = CodedFailure.of(thrown);
            var message = failure.message();
            for (Located place : located) {
                message = message.replace(place.url(), place.shownAs());
            }
            if (inDoubt.get() || failure.code() == ErrorCode.OUTCOME_UNKNOWN) {
                throw new CodedException(
                        ErrorCode.OUTCOME_UNKNOWN,
                        "The load may have been saved. Repeat it with --key %s, which loads it only once. (%s)"
                                .formatted(key, message));
            }
            throw new CodedException(failure.code(), message);
        }
    }

    private LoadReceipt send(List<Located> located, GatewaySession gateway, String id) {
        var parameters = new HashMap<String, Object>(Map.of("append", append, "key", key, "id", id));
        UnaryOperator<String> parameter = value -> {
            var name = "value" + parameters.size();
            parameters.put(name, value);
            return ":" + name;
        };
        Map<String, List<String>> urlsByTable = located.stream()
                .collect(groupingBy(
                        place -> place.table(),
                        LinkedHashMap::new,
                        mapping(place -> parameter.apply(place.url()), toList())));
        var tables = urlsByTable.entrySet().stream()
                .map(table ->
                        "%s, array(%s)".formatted(parameter.apply(table.getKey()), String.join(", ", table.getValue())))
                .collect(joining(", "));
        var sizes = located.stream()
                .flatMap(place -> place.uploaded().stream()
                        .map(size -> "%s, array(%sL, %sL)"
                                .formatted(parameter.apply(place.url()), size.files(), size.bytes())))
                .collect(joining(", "));
        String options = csv.given().entrySet().stream()
                .map(option -> parameter.apply(option.getKey()) + ", " + parameter.apply(option.getValue()))
                .collect(joining(", "));
        var call =
                "CALL load(tables => map(%s), append => :append, key => :key, id => :id, sizes => map(%s), csv => map(%s))"
                        .formatted(tables, sizes, options);
        return LoadReceipt.of(gateway.execute(call, parameters).get(0));
    }
}
