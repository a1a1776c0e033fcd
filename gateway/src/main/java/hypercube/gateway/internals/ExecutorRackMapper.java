package hypercube.gateway.internals;

import hypercube.gateway.topology.RackTable;
import org.apache.spark.SparkConf;
import org.apache.spark.storage.TopologyMapper;
import scala.Option;

/** Tells Spark the rack of each executor that registers. Second copies are then placed by it. */
public final class ExecutorRackMapper extends TopologyMapper {
    private final RackTable racks = RackTable.ofThisProcess();

    public ExecutorRackMapper(SparkConf conf) {
        super(conf);
    }

    @Override
    public Option<String> getTopologyForHost(String host) {
        return Option.apply(racks.rackOf(host).orElse(null));
    }
}
