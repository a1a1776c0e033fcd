package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.PublishedVersion;
import hypercube.cli.terminal.ResultTable;
import java.util.Map;
import picocli.CommandLine;

@CommandLine.Command(name = "versions", description = "List the published versions, with row counts.")
final class VersionsCommand extends ClientCommand {
    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        var versions = PublishedVersion.all(gateways);
        console.result(
                Map.of("status", "complete", "versions", versions),
                versions.isEmpty()
                        ? "Nothing has been loaded yet. Try `hypercube load` or `hypercube demo`."
                        : PublishedVersion.table(versions).in(ResultTable.OutputFormat.TABLE));
    }
}
