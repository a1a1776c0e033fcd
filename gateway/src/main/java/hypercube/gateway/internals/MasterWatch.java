package hypercube.gateway.internals;

import java.util.List;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkContext;
import org.apache.spark.deploy.master.Master;
import org.apache.spark.deploy.master.hypercube.HasDropped;
import org.apache.spark.deploy.master.hypercube.SteadyMaster$;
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

    /** Has a driver with these settings get no executor until it asks for some. */
    public static void standBy(SparkConf conf) {
        conf.setExecutorEnv(SteadyMaster$.MODULE$.StandsBy(), "true");
    }

    /** Whether this master leads, and knows this driver's application but not that one. Throws if it does not answer. */
    public boolean hasDropped(String application) {
        return rpc.setupEndpointRef(master, Master.ENDPOINT_NAME())
                .askSync(new HasDropped(application, ownApplication), ClassTag$.MODULE$.<Boolean>apply(Boolean.class));
    }
}
