package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "compact", description = "Merge a table's small files. No row becomes new.")
final class CompactCommand extends ClientCommand {
    @Parameters(paramLabel = "TABLE", description = "The table, which may be appended to meanwhile.")
    String table;

    @CommandLine.Mixin
    PublishOptions terms = new PublishOptions();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        terms.publish("compact", Map.of("name", table), console, gateways, watcher);
    }
}
