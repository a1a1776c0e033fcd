package hypercube.cluster.hdfs;

import hypercube.gateway.topology.RackTable;
import java.util.List;
import java.util.Optional;
import org.apache.hadoop.net.DNSToSwitchMapping;

/**
 * Tells a NameNode the rack of each DataNode. Hadoop's own table would put a machine that was added later into a rack of
 * its own. Here such a DataNode is refused until the cluster file names it, and keeps trying.
 */
public final class DataNodeRackMapper implements DNSToSwitchMapping {
    private final RackTable table = RackTable.ofThisProcess();

    /** Null if any of the hosts is unknown, as Hadoop expects. */
    @Override
    public List<String> resolve(List<String> hosts) {
        List<String> racks = hosts.stream()
                .map(table::rackOf)
                .flatMap(Optional::stream)
                .map(rack -> "/" + rack)
                .toList();
        return racks.size() == hosts.size() ? racks : null;
    }

    /** The table notices by itself when it has changed. */
    @Override
    public void reloadCachedMappings() {}

    @Override
    public void reloadCachedMappings(List<String> hosts) {}
}
