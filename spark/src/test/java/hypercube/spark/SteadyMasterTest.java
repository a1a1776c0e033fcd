package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.DeployMessages;
import org.apache.spark.deploy.master.RecoveryState;
import org.apache.spark.deploy.master.WorkerInfo;
import org.apache.spark.deploy.master.WorkerState;
import org.apache.spark.deploy.master.hypercube.SteadyMaster;
import org.apache.spark.internal.config.package$;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

@Tag("slow")
class SteadyMasterTest {
    private static final String HOST = "127.0.0.1";
    private static final String WORKER = "worker";

    private record SilentWorker(RpcEnv rpcEnv) implements RpcEndpoint {}

    /** A worker that is told that it is registered lists its executors, and Spark kills those that it does not know. */
    @Test
    void aWorkerThatIsBeingRecoveredIsNotRegisteredBeforeItsExecutorsAreKnown() throws Exception {
        var conf = new SparkConf().set("spark.master.rest.enabled", "false").set("spark.worker.timeout", "3600");
        var security = new SecurityManager(conf, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE());
        RpcEnv env = RpcEnv.create("master", HOST, 0, conf, security, false);
        try {
            RpcEndpointRef master = env.setupEndpoint("Master", new SteadyMaster(env, 0, security, conf));
            Eventually.holds("the master leads", () -> stateOf(master).status() == RecoveryState.ALIVE());
            RpcEndpointRef worker = env.setupEndpoint(WORKER, new SilentWorker(env));
            var register = new DeployMessages.RegisterWorker(
                    WORKER, HOST, 1, worker, 1, 1024, "", env.address(), Map$.MODULE$.empty());
            // This is how a new leader finds each worker in ZooKeeper.
            workerAfter(master, register).state_$eq(WorkerState.UNKNOWN());

            assertEquals(WorkerState.UNKNOWN(), workerAfter(master, register).state());
            var executors = new DeployMessages.WorkerSchedulerStateResponse(WORKER, none(), none());
            assertEquals(WorkerState.ALIVE(), workerAfter(master, executors).state());
        } finally {
            env.shutdown();
        }
    }

    private static WorkerInfo workerAfter(RpcEndpointRef master, Object message) {
        master.send(message);
        return stateOf(master).workers()[0];
    }

    private static DeployMessages.MasterStateResponse stateOf(RpcEndpointRef master) {
        return master.askSync(
                DeployMessages.RequestMasterState$.MODULE$, ClassTag.apply(DeployMessages.MasterStateResponse.class));
    }

    private static <T> scala.collection.immutable.List<T> none() {
        return CollectionConverters.asScala(List.<T>of()).toList();
    }
}
