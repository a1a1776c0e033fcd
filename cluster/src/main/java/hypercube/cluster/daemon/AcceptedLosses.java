package hypercube.cluster.daemon;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.report.JournalNews;
import hypercube.cluster.report.JournalNews.Loss;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * The uses of {@code accept-loss} that the folder of a journal, a NameNode or a ZooKeeper takes account of.
 *
 * <p>A coordinator that was given up may have changes that the others lack, under numbers that they have used again. Its
 * log or its image could then replace what they have acknowledged since. So when it hears that it was given up, it sets
 * those folders aside, and returns as if its disk were empty.
 */
record AcceptedLosses(String machine, Path folder) {
    static AcceptedLosses of(NodeContext context, DaemonRole role) {
        return new AcceptedLosses(context.machine().name(), context.folders().of(role));
    }

    static List<Loss> in(Collection<JournalNews> news) {
        return news.stream().flatMap(one -> one.losses().stream()).toList();
    }

    /** Any thread may ask. */
    List<Loss> known() throws IOException {
        return Files.exists(file()) ? List.of(HttpRequests.JSON.readValue(file().toFile(), Loss[].class)) : List.of();
    }

    void giveUp(List<String> machines, String id) throws IOException {
        learn(machines.stream().map(lost -> new Loss(id, lost)).toList(), null);
    }

    /** For a new file system. */
    void forget() throws IOException {
        if (Files.deleteIfExists(file())) {
            FileSync.one(folder.getParent());
        }
    }

    /** Whether learning of these would set the folder aside. Any thread may ask. */
    boolean wouldSetAside(List<Loss> losses) throws IOException {
        List<Loss> known = known();
        return Files.exists(folder)
                && losses.stream().anyMatch(loss -> loss.machine().equals(machine) && !known.contains(loss));
    }

    /** Like {@link #learn}, for a folder that may be the last of its kind. It stays, unused, until it can be replaced. */
    void learnOnceReplaceable(List<Loss> losses, Process daemon, BooleanSupplier anotherLeads)
            throws IOException, NotReadyException {
        NotReadyException.unless(
                !wouldSetAside(losses) || anotherLeads.getAsBoolean(),
                "this machine was given up, so it keeps its data unused until another leads");
        learn(losses, daemon);
    }

    /** @param daemon the last process that used the folder, or null; it is killed before the folder is set aside */
    void learn(List<Loss> losses, Process daemon) throws IOException {
        List<Loss> known = known();
        List<Loss> added =
                losses.stream().distinct().filter(loss -> !known.contains(loss)).toList();
        if (wouldSetAside(added)) {
            if (daemon != null) {
                daemon.destroyForcibly().onExit().join();
            }
            Path aside = Files.move(folder, beside(".given-up-" + UUID.randomUUID()));
            FileSync.one(folder.getParent());
            System.err.printf("%s this machine was given up, so its data is set aside in %s%n", Instant.now(), aside);
        }
        add(added);
    }

    private void add(List<Loss> losses) throws IOException {
        if (losses.isEmpty()) {
            return;
        }
        List<Loss> all = Stream.concat(known().stream(), losses.stream()).toList();
        Files.createDirectories(folder.getParent());
        Path draft = Files.write(beside(".losses.new"), HttpRequests.JSON.writeValueAsBytes(all));
        FileSync.one(draft);
        Files.move(draft, file(), StandardCopyOption.ATOMIC_MOVE);
        FileSync.one(folder.getParent());
    }

    private Path file() {
        return beside(".losses");
    }

    private Path beside(String suffix) {
        return folder.resolveSibling(folder.getFileName() + suffix);
    }
}
