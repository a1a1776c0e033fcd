package hypercube.cli.night;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import hypercube.cli.client.LocalResultFolder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Gives a night's folder on this machine to one process. A shell waits beside that process, and if it is killed, starts
 * {@link #main} to end the night's log.
 *
 * <p>The owner locks one byte of a file. Whoever is about to ask for that byte first locks a second one, so that a new night
 * waits for the log to be ended, and is not refused. See journal/bugs/killed-night-says-running.md.
 */
final class NightLock implements AutoCloseable {
    private static final String FILE = ".lock";
    private static final long OWNER_BYTE = 0;
    private static final long TURN_BYTE = 1;

    private final FileChannel file;
    private final Optional<Process> watcher;

    private NightLock(FileChannel file, Optional<Process> watcher) {
        this.file = file;
        this.watcher = watcher;
    }

    static NightLock take(Path folder) throws IOException {
        FileChannel file = FileChannel.open(folder.resolve(FILE), CREATE, WRITE);
        try {
            FileLock turn = file.lock(TURN_BYTE, 1, false);
            if (file.tryLock(OWNER_BYTE, 1, false) == null) {
                throw new CodedException(ErrorCode.LIMIT_REACHED, "Another night is running in " + folder + ".");
            }
            turn.release();
            return new NightLock(file, startWatcher(folder));
        } catch (IOException | CodedException failure) {
            file.close();
            throw failure;
        }
    }

    /** Ends the log in the given folder, unless another night has taken that folder meanwhile. */
    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        try (FileChannel file = FileChannel.open(folder.resolve(FILE), WRITE)) {
            file.lock(TURN_BYTE, 1, false);
            try (FileLock ownership = file.tryLock(OWNER_BYTE, 1, false)) {
                if (ownership != null) {
                    LocalNightFolder.endLog(
                            new LocalResultFolder(folder),
                            new CodedFailure(
                                    ErrorCode.CANCELLED,
                                    "The night's client was killed. Run the same command again to go on."));
                }
            }
        }
    }

    @Override
    public void close() throws IOException {
        watcher.ifPresent(Process::destroyForcibly);
        file.close();
    }

    /** The shell's input ends with this process. It has a session of its own, since a whole process group may be killed. */
    private static Optional<Process> startWatcher(Path folder) {
        ProcessBuilder shell = new ProcessBuilder(
                "setsid",
                "sh",
                "-c",
                "read -r line; exec \"$JAVA\" -XX:+UseSerialGC -XX:TieredStopAtLevel=1 \"$0\" \"$NIGHT\"",
                NightLock.class.getName());
        shell.environment()
                .put(
                        "JAVA",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString());
        shell.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        shell.environment().put("NIGHT", folder.toString());
        try {
            return Optional.of(shell.redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.DISCARD)
                    .start());
        } catch (IOException cannotStart) {
            // The night matters more than its last status.
            return Optional.empty();
        }
    }
}
