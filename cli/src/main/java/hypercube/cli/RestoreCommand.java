package hypercube.cli;

import hypercube.cli.client.BackupRequest;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "restore", description = "Fill an empty store from a backup.")
final class RestoreCommand extends ClientCommand {
    @Parameters(paramLabel = "DIR", description = "A folder on this machine, or a URL that the cluster reads.")
    String backup;

    @Option(
            names = "--version",
            paramLabel = "V",
            description = "Only this version (default: all that the backup has).")
    Optional<Long> version = Optional.empty();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        var request = new BackupRequest(backup, version);
        BackupRequest.Copied copied = request.restore(gateways);
        console.receipt(
                copied,
                "Restored %s.\nThis leaves out %s. Later versions are gone with their keys, and their numbers will be used again."
                        .formatted(copied.text(), request.leftOut()));
    }
}
