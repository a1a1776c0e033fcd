package hypercube.cluster.daemon;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Keeps a machine from starting among other coordinators than it had, since a majority of those need not hold what a
 * majority of the old ones acknowledged. Their order counts too, because it numbers ZooKeeper's servers.
 */
public final class FixedCoordinators {
    private FixedCoordinators() {}

    /** Until this machine has a journal or stores blocks, the cluster file is believed. */
    public static void require(NodeContext context) throws IOException {
        var named = namedInFile(context);
        var file = context.folders().root().resolve("coordinators");
        var recorded = Files.exists(file) ? Files.readString(file) : "";
        if (recorded.equals(named)) {
            return;
        }
        if (!recorded.isEmpty() && hasJoined(context)) {
            throw ClusterUsageException.of(
                    "the cluster file makes %s the coordinators, but they are %s, which cannot change; "
                            + "add the line 'coordinators = %s' to it on every machine, or, "
                            + "if the cluster was formatted with the former, delete %s",
                    named, recorded, recorded, file);
        }
        var draft = Files.createDirectories(file.getParent()).resolve("coordinators.new");
        FileSync.one(Files.writeString(draft, named));
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** The coordinators that a running node is bound to. The text is empty while it would take any others. */
    public static String of(NodeContext context) throws IOException {
        return hasJoined(context) ? namedInFile(context) : "";
    }

    /**
     * Holds back the daemons of a machine that is not bound yet, if its file disagrees with a cluster that exists. They
     * would join that cluster, and so bind the machine to the wrong file.
     *
     * @param ask gives {@link #of} for each of the machines that answers
     */
    public static void requireAgreement(NodeContext context, Function<List<Machine>, Map<Machine, String>> ask)
            throws IOException, NotReadyException {
        if (hasJoined(context)) {
            return;
        }
        String named = namedInFile(context);
        Map<Machine, String> answers = ask.apply(context.others(DaemonRole.JOURNAL));
        NotReadyException.unless(!answers.isEmpty(), "no coordinator on another machine answers");
        for (Map.Entry<Machine, String> answer : answers.entrySet()) {
            NotReadyException.unless(
                    answer.getValue().isEmpty() || answer.getValue().equals(named),
                    "its cluster file makes %s the coordinators, but %s knows them as %s. Mend the file, and restart this node"
                            .formatted(named, answer.getKey(), answer.getValue()));
        }
    }

    private static String namedInFile(NodeContext context) {
        return context.spec().with(DaemonRole.JOURNAL).stream()
                .map(Machine::name)
                .collect(Collectors.joining(", "));
    }

    private static boolean hasJoined(NodeContext context) throws IOException {
        return DataNodeDaemon.isFormatted(context)
                || JournalDirectory.of(context).replica().isPresent();
    }
}
