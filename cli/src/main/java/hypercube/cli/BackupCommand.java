package hypercube.cli;

import hypercube.cli.client.BackupRequest;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "backup", description = "Copy the store to a folder, while loads and expiry go on.")
final class BackupCommand extends ClientCommand {
    @Option(
            names = "--out",
            required = true,
            paramLabel = "DIR",
            description =
                    "Appears only when complete. A plain path is on this machine; a URL is written by the cluster.")
    String out;

    @Option(
            names = "--version",
            paramLabel = "V",
            description = "Only this version (default: all that have not expired).")
    Optional<Long> version = Optional.empty();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) {
        var request = new BackupRequest(out, version);
        BackupRequest.Copied copied = request.backUp(gateways);
        console.receipt(
                copied,
                "Backed up %s. The backup is in %s.\nIt leaves out %s."
                        .formatted(copied.text(), out, request.leftOut()));
    }
}
