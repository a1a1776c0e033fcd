package hypercube.gateway.internals;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkContext;
import org.apache.spark.deploy.master.Master;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.util.Utils;
import scala.reflect.ClassTag$;

/** Asks one of the cluster's masters about another driver's application. */
public record MasterWatch(RpcEnv rpc, RpcAddress master, String ownApplication) {
    public static List<MasterWatch> ofEachMaster(SparkContext spark) {
        return Stream.of(Utils.parseStandaloneMasterUrls(spark.master()))
                .map(url -> new MasterWatch(spark.env().rpcEnv(), RpcAddress.fromSparkURL(url), spark.applicationId()))
                .toList();
    }

    /**
     * True as soon as this master leads, and knows this driver's application but not that one. Otherwise it waits a moment for that to
     * happen. Throws if the master does not answer.
     */
    public boolean hasDropped(String application) {
        return rpc.setupEndpointRef(master, Master.ENDPOINT_NAME())
                .askSync(
                        new WatchApplication(application, ownApplication),
                        ClassTag$.MODULE$.<Boolean>apply(Boolean.class));
    }
}
