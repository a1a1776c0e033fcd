package hypercube.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.cluster.config.JvmCommand;
import hypercube.cluster.report.RunningProcess;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.MachineFolders;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The processes of one machine, known by a mark in their environment. Unlike a file of process ids, the mark is
 * inherited by executors, outlives a wiped disk and a killed supervisor, and never points at a stranger.
 */
public record MachineProcesses(MachineFolders folders) {
    private static final int LONGEST_DEATH_MILLIS = 30_000;
    private static final int POLL_MILLIS = 20;

    /** Leaves out the commands that a daemon or an executor runs, such as {@code chmod}, which inherit its mark. */
    public List<RunningProcess> list() {
        return withCommands().stream().filter(this::isNoCommand).toList();
    }

    private boolean isNoCommand(RunningProcess process) {
        var handle = ProcessHandle.of(process.pid());
        return handle.flatMap(ProcessHandle::parent)
                .flatMap(parent -> identify(parent.pid()))
                .map(parent -> switch (parent.role()) {
                    case NODE -> process.role() != DaemonRole.NODE;
                    case WORKER -> process.role() == DaemonRole.EXECUTOR;
                    default -> false;
                })
                .orElseGet(() -> handle.filter(ProcessHandle::isAlive).isPresent());
    }

    /** {@code ProcessHandle.allProcesses} would have the kernel add up the times of every thread on the computer. */
    private List<RunningProcess> withCommands() {
        return Stream.of(new File("/proc").list((proc, name) -> Character.isDigit(name.charAt(0))))
                .flatMap(pid -> identify(Long.parseLong(pid)).stream())
                .sorted(Comparator.comparing(RunningProcess::role))
                .toList();
    }

    /** Kills them, frozen or not, and returns when they are gone. Every daemon is built to survive that. */
    public void kill(Predicate<DaemonRole> doomed) throws IOException, InterruptedException {
        for (int waited = 0; waited < LONGEST_DEATH_MILLIS; waited += POLL_MILLIS) {
            var victims = withCommands().stream()
                    .filter(process -> doomed.test(process.role()))
                    .flatMap(process -> ProcessHandle.of(process.pid()).stream())
                    .toList();
            if (victims.isEmpty()) {
                return;
            }
            victims.forEach(ProcessHandle::destroyForcibly);
            do {
                Thread.sleep(POLL_MILLIS);
                waited += POLL_MILLIS;
            } while (waited < LONGEST_DEATH_MILLIS && victims.stream().anyMatch(MachineProcesses::holdsAnything));
        }
        throw new IOException("these processes would not die: " + withCommands());
    }

    /**
     * A dying process keeps its ports until its last thread has gone; a dead one may wait long to be reaped. After that
     * its id may be a stranger's, which only the handle can tell.
     */
    static boolean holdsAnything(ProcessHandle process) {
        var status = String.join("", read(process.pid(), "status"));
        return process.isAlive()
                && !status.isEmpty()
                && !(status.contains("State:\tZ") && status.contains("Threads:\t1\n"));
    }

    private Optional<RunningProcess> identify(long pid) {
        var environment = read(pid, "environ");
        if (!environment.contains(JvmCommand.MACHINE_VARIABLE + "=" + folders.root())) {
            return Optional.empty();
        }
        var prefix = JvmCommand.ROLE_VARIABLE + "=";
        boolean executor = read(pid, "cmdline").contains("org.apache.spark.executor.CoarseGrainedExecutorBackend");
        return environment.stream()
                .filter(variable -> variable.startsWith(prefix))
                .map(variable -> variable.substring(prefix.length()).toUpperCase(Locale.ROOT))
                .map(name -> executor ? DaemonRole.EXECUTOR : DaemonRole.valueOf(name))
                .map(role -> new RunningProcess(role, pid, folders.of(role).toString()))
                .findAny();
    }

    private static List<String> read(long pid, String file) {
        try {
            return List.of(
                    new String(Files.readAllBytes(Path.of("/proc", Long.toString(pid), file)), UTF_8).split("\0"));
        } catch (IOException goneOrAStrangers) {
            return List.of();
        }
    }
}
