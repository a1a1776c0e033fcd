package hypercube.store.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import java.io.IOException;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DFSOpsCountStatistics;
import org.apache.hadoop.hdfs.MiniDFSCluster;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class CrowdedFolderTest {
    private static final int FILES = 100;

    @Test
    void oneListingShowsWhetherAnyOfItsFilesHasChanged(@TempDir java.nio.file.Path folder) throws IOException {
        var settings = new Configuration();
        try (var cluster = new MiniDFSCluster.Builder(settings, folder.toFile()).build()) {
            var hdfs = cluster.getFileSystem();
            for (int file = 0; file < FILES; file++) {
                hdfs.create(new Path("/day/" + file + ".csv")).close();
            }
            var listing = FileListing.of(cluster.getURI() + "/day", settings);

            var calls = FileSystem.getGlobalStorageStatistics().get(DFSOpsCountStatistics.NAME);
            long before = calls.getLong("op_get_file_status") + calls.getLong("op_list_status");
            listing.requireUnchanged();
            assertEquals(before + 1, calls.getLong("op_get_file_status") + calls.getLong("op_list_status"));

            hdfs.delete(new Path("/day/71.csv"), false);
            assertTrue(assertThrows(CodedException.class, listing::requireUnchanged)
                    .getMessage()
                    .contains("/71.csv"));
            hdfs.setTimes(new Path("/day/17.csv"), 1000, -1);
            assertTrue(assertThrows(CodedException.class, listing::requireUnchanged)
                    .getMessage()
                    .contains("/17.csv"));
        }
    }
}
