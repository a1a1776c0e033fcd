package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GenerateRequest;
import hypercube.cli.client.LoadRequest;
import hypercube.cli.client.LoadSourceArgument;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.PreviewReply;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.PublishedVersion;
import hypercube.cli.client.QueryRequest;
import hypercube.cli.night.BatchQuery;
import hypercube.cli.night.NightClient;
import hypercube.cli.terminal.ResultTable;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.BatchSummary;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Consumer;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import picocli.CommandLine;

@CommandLine.Command(
        name = "demo",
        description = "Generate, load, explain and run a small ring hunt, then a small night.")
final class DemoCommand extends ClientCommand {
    private static final long TRANSFERS = 200_000;
    private static final int RINGS_SHOWN = 5;
    private static final String KEY_PREFIX = "demo-";
    private static final List<String> TABLES = List.of("transfers", "accounts", "devices");
    private static final Map<String, List<String>> NIGHT = Map.of(
            "ada", List.of("01-triangle", "03-ring-of-four"),
            "ben", List.of("06-shared-device", "07-layering-chain"),
            "cleo", List.of("09-scatter-gather", "12-closed-today"));

    /** Goes before the tables' names in a store that has been loaded otherwise, so that nobody's data is replaced. */
    private String prefix;

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        Consumer<String> tell = json ? console::note : System.out::println;
        var versions = PublishedVersion.all(gateways);
        prefix = versions.stream().allMatch(DemoCommand::isDemo) ? "" : "demo_";
        var folder = Files.createTempDirectory("hypercube-demo-");

        tell.accept("1. Generate %,d transfers, with their accounts and devices, and load them.".formatted(TRANSFERS));
        var loaded = versions.stream()
                .filter(version -> isDemo(version)
                        && version.tables() != null
                        && version.tables().containsKey(prefix + TABLES.get(0)))
                .findFirst();
        long version = loaded.isPresent() ? loaded.get().version() : load(folder.resolve("data"), gateways, watcher);
        gateways.readVersion(version);
        tell.accept("   They are version %d.".formatted(version));

        String ring = sql("demo-ring.sql");
        tell.accept(
                "\n2. Explain a hunt for money that goes round three accounts and comes back.\n\n" + ring.indent(3));
        gateways.set("spark.hypercube.workers", 2000);
        String plan = gateways.withFailover(gateway -> gateway.call("explain", Map.of("sql", ring)))
                .get(0)
                .getAs("text");
        tell.accept(("On 2,000 workers it would be:\n" + plan).indent(3));
        gateways.prepare(gateway -> gateway.execute("RESET spark.hypercube.workers", Map.of()));

        tell.accept("3. Run it here.\n");
        var rings = gateways.withFailover(gateway -> PreviewReply.of(gateway, QueryRequest.of(ring), RINGS_SHOWN));
        tell.accept((rings.table().in(ResultTable.OutputFormat.TABLE) + rings.summary()).indent(3));

        tell.accept("4. Run a small night, for %d analysts.".formatted(NIGHT.size()));
        var night = night(folder, version, gateways, console);
        if (night.error() != null) {
            throw night.error().exception();
        }
        console.result(
                Map.of("status", "complete", "version", version, "rings", rings.report(), "night", night),
                "%s%nIts queries and results are in %s."
                                .formatted(night.text(), folder)
                                .indent(3) + "\nNext, try `./hypercube shell`, or follow docs/start/tutorial.md.");
    }

    private long load(Path data, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        try {
            new GenerateRequest(TRANSFERS, 1, data.toString()).run(gateways, watcher);
            var sources = TABLES.stream()
                    .map(table -> new LoadSourceArgument(
                            prefix + table, data.resolve(table).toString()))
                    .toList();
            return new LoadRequest(sources, false, KEY_PREFIX + UUID.randomUUID())
                    .run(gateways, watcher)
                    .version();
        } finally {
            FileUtils.deleteQuietly(data.toFile());
        }
    }

    private BatchSummary night(Path folder, long version, FailoverSession gateways, Console console)
            throws IOException {
        var batch = folder.resolve("batch");
        for (var analyst : NIGHT.entrySet()) {
            var analystFolder = Files.createDirectories(batch.resolve(analyst.getKey()));
            for (String query : analyst.getValue()) {
                Files.writeString(analystFolder.resolve(query + ".sql"), sql(query + ".sql"));
            }
        }
        var out = new LocalResultFolder(folder.resolve("results"));
        gateways.readVersion(version);
        return new NightClient(BatchQuery.allIn(batch), BatchOptions.usual(), gateways, console.progress()).run(out);
    }

    private String sql(String resource) throws IOException {
        return IOUtils.toString(DemoCommand.class.getResource(resource), StandardCharsets.UTF_8)
                .replaceAll("(FROM|JOIN) (" + String.join("|", TABLES) + ")", "$1 " + prefix + "$2");
    }

    private static boolean isDemo(PublishedVersion version) {
        return Optional.ofNullable(version.key()).orElse("").matches(KEY_PREFIX + "[\\da-f-]{36}");
    }
}
