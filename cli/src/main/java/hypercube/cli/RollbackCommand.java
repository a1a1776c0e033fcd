package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "rollback", description = "Publish an earlier version's tables again, as a new version.")
final class RollbackCommand extends ClientCommand {
    @Parameters(paramLabel = "V", description = "The version to go back to.")
    long version;

    @Option(
            names = "--table",
            paramLabel = "NAME",
            description = "Only this table or view (default: all but the analysts' own).")
    String table;

    @CommandLine.Mixin
    PublishOptions terms = new PublishOptions();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        terms.publish(
                "rollback",
                table == null ? Map.of("version", version) : Map.of("version", version, "name", table),
                console,
                gateways,
                watcher);
    }
}
