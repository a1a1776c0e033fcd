package hypercube.cli.client;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import hypercube.cli.client.LoadSourceArgument.Located;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.LoadSpec;
import hypercube.store.input.CsvOptions;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** A request to load files, which are uploaded first if the cluster cannot see them. */
public record LoadRequest(List<LoadSourceArgument> sources, LoadSpec.Mode mode, KeyedRequest terms, CsvOptions csv) {
    public LoadRequest(List<LoadSourceArgument> sources, boolean append, String key) {
        this(
                sources,
                append ? LoadSpec.Mode.APPEND : LoadSpec.Mode.REPLACE,
                new KeyedRequest(key, Optional.empty()),
                CsvOptions.NONE);
    }

    /** Returns the version once it is saved. */
    public LoadReceipt run(FailoverSession gateways, ProgressWatcher watcher) {
        // A repeat does not look at its files, which may be gone by now.
        if (sources.stream().anyMatch(source -> source.needsUpload(gateways))) {
            Long earlier = earlierVersion(gateways);
            if (earlier != null) {
                return new LoadReceipt(earlier, List.of());
            }
        }
        return Uploads.during(sources, gateways, located -> load(located, gateways, watcher));
    }

    private LoadReceipt load(List<Located> located, FailoverSession gateways, ProgressWatcher watcher) {
        try {
            return terms.send(
                    "load",
                    gateways,
                    watcher,
                    gateway -> {},
                    (gateway, arguments) -> send(located, gateway, arguments));
        } catch (CodedException failure) {
            var message = failure.reason();
            for (Located place : located) {
                message = message.replace(place.url(), place.shownAs());
            }
            throw new CodedException(failure.code(), message);
        }
    }

    /** Null unless the key's load has been saved. A refusal is that of the load, whose user has asked for nothing else. */
    private Long earlierVersion(FailoverSession gateways) {
        try {
            return gateways.withFailover(gateway -> gateway.call("loaded", Map.of("key", terms.key())))
                    .get(0)
                    .getAs("version");
        } catch (CodedException failure) {
            throw failure.code() == ErrorCode.FORBIDDEN
                    ? new CodedException(
                            ErrorCode.FORBIDDEN,
                            "An analyst may not load data. Ask an operator, or make a table of your own with CREATE TABLE.")
                    : failure;
        }
    }

    private LoadReceipt send(List<Located> located, GatewaySession gateway, Map<String, Object> arguments) {
        var parameters = new HashMap<>(arguments);
        parameters.put("append", mode != LoadSpec.Mode.REPLACE);
        parameters.put("evolve", mode == LoadSpec.Mode.EVOLVE);
        String named =
                parameters.keySet().stream().map(name -> name + " => :" + name).collect(joining(", "));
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
        var call = "CALL load(tables => map(%s), %s, sizes => map(%s), csv => map(%s))"
                .formatted(tables, named, sizes, options);
        return LoadReceipt.of(gateway.execute(call, parameters).get(0));
    }
}
