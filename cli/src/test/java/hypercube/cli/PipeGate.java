package hypercube.cli;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Holds queries up at a named pipe. Unlike {@link QueryGate}, it needs none of the tests' classes in the engine's processes. */
final class PipeGate implements Closeable {
    private final Path pipe;
    private final Path arrivals;
    private RandomAccessFile writer;

    PipeGate(Path parent) throws IOException, InterruptedException {
        Path folder = Files.createTempDirectory(parent, "gate");
        pipe = folder.resolve("pipe");
        arrivals = Files.createDirectory(folder.resolve("arrivals"));
        assertEquals(0, new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor());
    }

    /** A condition that waits until the gate is open, and then holds. */
    String sql() {
        return """
                concat(reflect('org.apache.spark.network.util.JavaUtils', 'createDirectory', '%s', 'arrival'), \
                reflect('scala.io.Source', 'fromFile', '%s', 'UTF-8')) <> ''""".formatted(arrivals, pipe);
    }

    /** How often the condition has been reached. */
    int arrivals() {
        return arrivals.toFile().list().length;
    }

    /** A pipe can be opened for reading for as long as it has a writer. */
    void open() throws IOException {
        writer = new RandomAccessFile(pipe.toFile(), "rw");
    }

    @Override
    public void close() throws IOException {
        if (writer != null) {
            writer.close();
        }
    }
}
