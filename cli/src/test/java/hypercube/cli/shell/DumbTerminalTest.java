package hypercube.cli.shell;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DumbTerminalTest {
    /** Sends itself the signal of Ctrl-C, and ends normally once the shell's terminal has passed that on. */
    public static void main(String[] arguments) throws Exception {
        var heard = new CountDownLatch(1);
        var terminal = Shell.openTerminal(heard::countDown);
        new ProcessBuilder("sh", "-c", "kill -INT " + ProcessHandle.current().pid()).start();
        heard.await();
        terminal.close();
    }

    @Test
    void controlCReachesTheShellAndDoesNotEndIt(@TempDir Path folder) throws Exception {
        String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
        Path log = folder.resolve("log");
        // A process that descends from a background job would ignore the signal.
        var builder = new ProcessBuilder(
                "env", "--default-signal=INT", "TERM=dumb", java, getClass().getName());
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        Process shell =
                builder.redirectErrorStream(true).redirectOutput(log.toFile()).start();
        try {
            assertTrue(shell.waitFor(2, TimeUnit.MINUTES), "The signal was never heard");
            assertEquals(0, shell.exitValue(), Files.readString(log));
        } finally {
            shell.destroyForcibly();
        }
    }
}
