package hypercube.cli;

import hypercube.cli.client.Gateways;
import hypercube.cli.client.Generation;
import hypercube.cli.client.Published;
import hypercube.cli.client.Watcher;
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
            converter = Positive.class,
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
    void run(Console console, Gateways gateways, Watcher watcher) throws IOException {
        var tables = new Generation(transfers, seed, out).run(gateways, watcher);
        console.result(
                Map.of("status", "complete", "out", out, "tables", tables),
                "Wrote %s to %s.".formatted(Published.counts(tables), out));
    }
}
