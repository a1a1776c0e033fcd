package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.LoadReceipt;
import hypercube.cli.client.LoadRequest;
import hypercube.cli.client.LoadSourceArgument;
import hypercube.cli.client.ProgressWatcher;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.LoadSpec;
import java.util.List;
import java.util.Map;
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
            names = "--evolve",
            description = "With --append, allow new columns, which are NULL in older rows, and wider types.")
    boolean evolve;

    @CommandLine.Mixin
    PublishOptions terms = new PublishOptions();

    @CommandLine.Mixin
    CsvArguments csv = new CsvArguments();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        if (evolve && !append) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "--evolve is for --append. A load without it replaces the columns anyway.");
        }
        LoadSpec.Mode mode = evolve ? LoadSpec.Mode.EVOLVE : append ? LoadSpec.Mode.APPEND : LoadSpec.Mode.REPLACE;
        LoadReceipt saved = new LoadRequest(
                        sources.stream().map(LoadSourceArgument::parse).toList(), mode, terms.request(), csv.options())
                .run(gateways, watcher);
        console.receipt(
                Map.of(
                        "status",
                        "complete",
                        "version",
                        saved.version(),
                        "key",
                        terms.request().key(),
                        "repeated",
                        saved.repeated(),
                        "tables",
                        saved.tables()),
                saved.text());
    }
}
