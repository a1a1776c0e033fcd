package hypercube.cli;

import hypercube.cli.client.Gateways;
import hypercube.cli.client.Published;
import hypercube.cli.client.Watcher;
import hypercube.cli.terminal.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import picocli.CommandLine;

@CommandLine.Command(name = "versions", description = "List the published versions, with row counts.")
final class VersionsCommand extends ClientCommand {
    @Override
    void run(Console console, Gateways gateways, Watcher watcher) {
        var versions = Published.all(gateways);
        var table = Table.of(
                List.of("version", "published", "key", "rows"),
                versions.stream().map(VersionsCommand::line).toList());
        console.result(
                Map.of("status", "complete", "versions", versions),
                versions.isEmpty()
                        ? "Nothing has been loaded yet. Try `hypercube load` or `hypercube demo`."
                        : table.in(Table.Format.TABLE));
    }

    private static Row line(Published version) {
        return RowFactory.create(
                version.version(),
                version.published(),
                Objects.requireNonNullElse(version.key(), ""),
                Published.counts(version.tables()));
    }
}
