package hypercube.cli;

import hypercube.cli.client.Gateways;
import hypercube.cli.client.Published;
import hypercube.cli.client.Watcher;
import hypercube.cli.terminal.Table;
import java.util.Map;
import picocli.CommandLine;

@CommandLine.Command(name = "versions", description = "List the published versions, with row counts.")
final class VersionsCommand extends ClientCommand {
    @Override
    void run(Console console, Gateways gateways, Watcher watcher) {
        var versions = Published.all(gateways);
        console.result(
                Map.of("status", "complete", "versions", versions),
                versions.isEmpty()
                        ? "Nothing has been loaded yet. Try `hypercube load` or `hypercube demo`."
                        : Published.table(versions).in(Table.Format.TABLE));
    }
}
