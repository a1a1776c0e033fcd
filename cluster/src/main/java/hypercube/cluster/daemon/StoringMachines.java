package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Tells this machine's NameNode which DataNodes to decommission. It then copies their blocks elsewhere, and gives them no new ones. */
final class DrainedDataNodes {
    private final NodeContext context;
    private final Predicate<Machine> serves;
    private List<Machine> told = List.of();

    /** @param serves whether the cluster file has a DataNode at that machine's address, which is running now */
    DrainedDataNodes(NodeContext context, Predicate<Machine> serves) {
        this.context = context;
        this.serves = serves;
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

    /**
     * Returns those of {@code draining} that the NameNode has been told of, which is all unless that has failed.
     *
     * <p>A machine that is no longer named returns to service only if it serves. The NameNode would otherwise count the
     * copies on one that has just been stopped, and delete as many from the machines that stay.
     */
    List<Machine> tell(List<Machine> draining) {
        Stream<Machine> gone = told.stream().filter(machine -> !draining.contains(machine) && !serves.test(machine));
        List<Machine> wanted = Stream.concat(draining.stream(), gone).toList();
        if (!wanted.equals(told)) {
            try (var namenode = HdfsSettings.impatientClient(context, "hdfs://" + context.endpoint(Port.NAMENODE))) {
                write(wanted);
                namenode.refreshNodes();
                told = wanted;
            } catch (IOException failure) {
                complain(failure);
            }
        }
        return draining.stream().filter(told::contains).toList();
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
