package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.LoadReceipt;
import hypercube.cli.client.LoadRequest;
import hypercube.cli.client.LoadSourceArgument;
import hypercube.cli.client.ProgressWatcher;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "load", description = "Load Parquet or CSV files as one atomic version.")
final class LoadCommand extends ClientCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "TABLE=PATH",
            description = "A file or folder on this machine, or a URL that the cluster reads. A table may repeat. "
                    + "Tables that are not named carry over.")
    List<String> sources;

    @Option(names = "--append", description = "Add to the tables, rather than replace them.")
    boolean append;

    @Option(
            names = "--key",
            paramLabel = "TEXT",
            description = "Repeating a load with the same key returns the first one's version.")
    String key = UUID.randomUUID().toString();

    @CommandLine.Mixin
    CsvArguments csv = new CsvArguments();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        LoadReceipt saved = new LoadRequest(
                        sources.stream().map(LoadSourceArgument::parse).toList(), append, key, csv.options())
                .run(gateways, watcher);
        console.receipt(
                Map.of("status", "complete", "version", saved.version(), "key", key, "tables", saved.tables()),
                saved.text());
    }
}
