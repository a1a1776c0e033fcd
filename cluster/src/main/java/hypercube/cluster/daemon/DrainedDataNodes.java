package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;

/** Tells this machine's NameNode which DataNodes to decommission. It then copies their blocks elsewhere, and gives them no new ones. */
final class DrainedDataNodes {
    private final NodeContext context;
    private List<Machine> told = List.of();

    DrainedDataNodes(NodeContext context) {
        this.context = context;
    }

    /** To be called before the NameNode starts. It starts with none, and is told of them once it answers. */
    void reset() {
        told = List.of();
        try {
            write(told);
        } catch (IOException full) {
            complain(full);
        }
    }

    /** Returns the machines that the NameNode has been told of, which are the wanted ones unless that has failed. */
    List<Machine> tell(List<Machine> wanted) {
        if (!wanted.equals(told)) {
            try (var namenode = HdfsSettings.impatientClient(context, "hdfs://" + context.endpoint(Port.NAMENODE))) {
                write(wanted);
                namenode.refreshNodes();
                told = wanted;
            } catch (IOException failure) {
                complain(failure);
            }
        }
        return told;
    }

    private void write(List<Machine> machines) throws IOException {
        Files.createDirectories(context.folders().root());
        Files.write(
                HdfsSettings.drainedList(context),
                machines.stream()
                        .map(machine -> context.spec().endpoint(machine, Port.DATANODE))
                        .toList());
    }

    private static void complain(IOException failure) {
        System.err.printf("%s could not tell the NameNode which machines to drain: %s%n", Instant.now(), failure);
    }
}
