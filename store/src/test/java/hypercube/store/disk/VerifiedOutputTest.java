package hypercube.store.disk;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import java.io.OutputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VerifiedOutputTest {
    @Test
    void aStreamThatDropsItsBytesInSilenceFailsEveryTimeThatItIsClosed(@TempDir java.nio.file.Path folder)
            throws IOException {
        var disk = FileSystem.getLocal(new Configuration()).getRaw();
        var file = new Path(folder.resolve("lost").toUri());
        disk.create(file).close();

        var out = new VerifiedOutput(disk, file, new FSDataOutputStream(OutputStream.nullOutputStream(), null));
        out.write(new byte[9000]);
        assertThrows(IOException.class, out::close);
        assertThrows(IOException.class, out::close);
    }

    @Test
    void whatIsAppendedCountsFromTheEnd(@TempDir java.nio.file.Path folder) throws IOException {
        var disk = FileSystem.getLocal(new Configuration()).getRaw();
        var file = new Path(folder.resolve("kept").toUri());
        try (var out = new VerifiedOutput(disk, file, disk.create(file))) {
            out.write(new byte[5]);
        }
        try (var out = new VerifiedOutput(disk, file, disk.append(file))) {
            out.write(new byte[7]);
            out.hsync();
        }
        assertEquals(12, disk.getFileStatus(file).getLen());
    }
}
