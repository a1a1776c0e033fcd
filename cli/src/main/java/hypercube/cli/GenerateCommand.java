package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GenerateRequest;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.PublishedVersion;
import java.io.IOException;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "generate", description = "Write the reference tables: transfers, accounts and devices.")
final class GenerateCommand extends ClientCommand {
    @Option(
            names = "--transfers",
            required = true,
            paramLabel = "N",
            converter = PositiveNumberConverter.class,
            description = "Rows of transfers, such as 6e6. The other tables are sized to match.")
    long transfers;

    @Option(names = "--seed", paramLabel = "S", description = "The same seed gives the same rows (default: 1).")
    long seed = 1;

    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description =
                    "Gets DIR/<table>/*.parquet. A plain path is on this machine; a URL is written by the cluster.")
    String out;

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        var tables = new GenerateRequest(transfers, seed, out).run(gateways, watcher);
        console.receipt(
                Map.of("status", "complete", "out", out, "tables", tables),
                "Wrote %s to %s.".formatted(PublishedVersion.counts(tables), out));
    }
}
