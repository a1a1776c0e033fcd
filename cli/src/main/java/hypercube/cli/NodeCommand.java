package hypercube.cli;

import hypercube.cluster.node.ClusterNode;
import java.nio.file.Path;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "node", description = "Run one machine's part of a real cluster, until it is stopped.")
final class NodeCommand extends Subcommand {
    @Option(names = "--config", required = true, paramLabel = "FILE", description = "The cluster file.")
    Path config;

    @Option(names = "--name", required = true, paramLabel = "NAME", description = "This machine's name in that file.")
    String name;

    @Override
    void run(Console console) throws Exception {
        ClusterNode.run(config, name);
    }
}
