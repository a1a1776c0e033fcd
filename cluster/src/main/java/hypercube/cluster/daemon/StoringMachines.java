package hypercube.cluster.daemon;

import hypercube.cluster.config.HdfsSettings;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.Machine;
import hypercube.cluster.spec.Port;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Tells this machine's NameNode which machines may store blocks. It drains every other DataNode, and gives it no new ones. */
final class StoringMachines {
    private static final int COPIES = 3;

    private final NodeContext context;
    private final UnaryOperator<List<Machine>> serving;
    private List<Machine> told = List.of();

    /** @param serving gives those of the machines whose DataNodes serve now */
    StoringMachines(NodeContext context, UnaryOperator<List<Machine>> serving) {
        this.context = context;
        this.serving = serving;
    }

    /** To be called before the NameNode starts, which then knows of no copy until its DataNode reports it. */
    void startWith(List<Machine> storing) {
        told = List.of();
        try {
            write(storing);
            told = storing;
        } catch (IOException full) {
            complain(full);
        }
    }

    /** The machines that the NameNode has been told of. */
    List<Machine> told() {
        return told;
    }

    /**
     * A machine joins only if it serves. The NameNode would otherwise count the copies on one that has just been
     * stopped, and delete as many from the others. None leaves while too few would stay.
     */
    void tell(List<Machine> storing) {
        if (storing.equals(told)) {
            return;
        }
        List<Machine> joining = serving.apply(
                storing.stream().filter(machine -> !told.contains(machine)).toList());
        List<Machine> wanted = storing.stream()
                .filter(machine -> told.contains(machine) || joining.contains(machine))
                .toList();
        if (wanted.size() < COPIES) {
            wanted = Stream.concat(told.stream(), joining.stream()).toList();
        }
        if (!wanted.equals(told)) {
            try (var namenode = HdfsSettings.impatientClient(context, "hdfs://" + context.endpoint(Port.NAMENODE))) {
                write(wanted);
                namenode.refreshNodes();
                told = wanted;
            } catch (IOException failure) {
                complain(failure);
            }
        }
    }

    /** A full disk leaves the earlier list whole. */
    private void write(List<Machine> machines) throws IOException {
        Path list = HdfsSettings.storingList(context);
        Path draft = list.resolveSibling(list.getFileName() + ".new");
        Files.createDirectories(list.getParent());
        Files.write(draft, machines.stream().map(Machine::address).toList());
        Files.move(draft, list, StandardCopyOption.ATOMIC_MOVE);
    }

    private static void complain(IOException failure) {
        System.err.printf("%s could not tell the NameNode which machines store blocks: %s%n", Instant.now(), failure);
    }
}
