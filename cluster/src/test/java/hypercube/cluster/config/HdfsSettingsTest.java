package hypercube.cluster.config;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_BLOCKREPORT_INTERVAL_MSEC_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_HA_ZKFC_NN_HTTP_TIMEOUT_KEY;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;

import hypercube.cluster.spec.ClusterFile;
import hypercube.cluster.spec.DaemonRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.FsDatasetSpi;
import org.apache.hadoop.hdfs.server.datanode.fsdataset.impl.SyncingDataset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HdfsSettingsTest {
    @TempDir
    private Path folder;

    @Test
    void aFailoverWaitsForNoThreadDump() throws IOException {
        assertEquals("0", settingsOf(DaemonRole.FAILOVER).get(DFS_HA_ZKFC_NN_HTTP_TIMEOUT_KEY));
    }

    @Test
    void aDataNodeOfASmallClusterListsItsCopiesEveryMinute() throws IOException {
        assertEquals(60_000, settingsOf(DaemonRole.DATANODE).getDouble(DFS_BLOCKREPORT_INTERVAL_MSEC_KEY, 0), 5000);
    }

    @Test
    void aDataNodeSyncsWhatItRecovers() throws IOException {
        assertInstanceOf(
                SyncingDataset.Factory.class, FsDatasetSpi.Factory.getFactory(settingsOf(DaemonRole.DATANODE)));
    }

    private Configuration settingsOf(DaemonRole role) throws IOException {
        var file = Files.writeString(folder.resolve("cluster.conf"), "secure = false\nmachines = a, b, c");
        var spec = ClusterFile.read(file);
        var context = new NodeContext(spec, spec.machine("a"), new InstalledBuild(folder, folder));
        return HdfsSettings.of(context, role).addTo(new Configuration(false));
    }
}
