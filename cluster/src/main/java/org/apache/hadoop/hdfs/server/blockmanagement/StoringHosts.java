package org.apache.hadoop.hdfs.server.blockmanagement;

import hypercube.cluster.config.HdfsSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.apache.hadoop.hdfs.protocol.DatanodeID;

/**
 * Has a NameNode decommission every DataNode that its list of hosts lacks. HDFS's own list of hosts would shut such a
 * DataNode out, with any block that has no other copy.
 */
public final class StoringHosts extends HostFileManager {
    /** As they are written, and as numbers. It is empty until the list has been read. */
    private volatile Set<String> hosts = Set.of();

    @Override
    public void refresh() throws IOException {
        super.refresh();
        Set<String> listed = new HashSet<>();
        for (String host : Files.readAllLines(Path.of(getConf().get(HdfsSettings.STORING_LIST)))) {
            listed.add(host);
            InetAddress resolved = new InetSocketAddress(host, 0).getAddress();
            if (resolved != null) {
                listed.add(resolved.getHostAddress());
            }
        }
        hosts = listed;
    }

    @Override
    public synchronized boolean isExcluded(DatanodeID datanode) {
        Set<String> listed = hosts;
        return super.isExcluded(datanode)
                || !listed.isEmpty()
                        && !listed.contains(datanode.getHostName())
                        && !listed.contains(datanode.getIpAddr());
    }
}
