package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.ApplicationDescription;
import org.apache.spark.deploy.Command;
import org.apache.spark.deploy.DeployMessages;
import org.apache.spark.deploy.ExecutorDescription;
import org.apache.spark.deploy.ExecutorState;
import org.apache.spark.deploy.master.RecoveryState;
import org.apache.spark.deploy.master.WorkerInfo;
import org.apache.spark.deploy.master.WorkerState;
import org.apache.spark.deploy.master.hypercube.SteadyMaster;
import org.apache.spark.internal.config.package$;
import org.apache.spark.resource.ResourceProfile$;
import org.apache.spark.rpc.RpcAddress;
import org.apache.spark.rpc.RpcEndpoint;
import org.apache.spark.rpc.RpcEndpointRef;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.rpc.netty.Dispatcher;
import org.apache.spark.rpc.netty.RemoteProcessDisconnected;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

@Tag("slow")
class SteadyMasterTest {
    private static final String HOST = "127.0.0.1";
    private static final String WORKER = "worker";

    private final SparkConf conf =
            new SparkConf().set("spark.master.rest.enabled", "false").set("spark.worker.timeout", "3600");
    private final SecurityManager security =
            new SecurityManager(conf, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE());
    private final RpcEnv env = RpcEnv.create("master", HOST, 0, conf, security, false);
    private final SteadyMaster endpoint = new SteadyMaster(env, 0, security, conf);
    private final RpcEndpointRef master = env.setupEndpoint("Master", endpoint);
    private final List<RpcEnv> processes = new ArrayList<>();

    private record SilentEndpoint(RpcEnv rpcEnv) implements RpcEndpoint {}

    @BeforeEach
    void awaitTheLead() throws Exception {
        Eventually.holds("the master leads", () -> stateOf(master).status() == RecoveryState.ALIVE());
    }

    @AfterEach
    void stop() {
        processes.forEach(RpcEnv::shutdown);
        env.shutdown();
        // Spark keeps it for the whole process, and the next cluster would ask for its sizes of executor.
        ResourceProfile$.MODULE$.clearDefaultProfile();
    }

    /** A worker that is told that it is registered lists its executors, and Spark kills those that it does not know. */
    @Test
    void aWorkerThatIsBeingRecoveredIsNotRegisteredBeforeItsExecutorsAreKnown() {
        var register = workerIn(env);
        // This is how a new leader finds each worker in ZooKeeper.
        workerAfter(master, register).state_$eq(WorkerState.UNKNOWN());

        assertEquals(WorkerState.UNKNOWN(), workerAfter(master, register).state());
        var executors = new DeployMessages.WorkerSchedulerStateResponse(WORKER, none(), none());
        assertEquals(WorkerState.ALIVE(), workerAfter(master, executors).state());
    }

    /** It was cut off while this master took the lead, and hears of that only after it has registered anew. */
    @Test
    void aWorkersLateListOfExecutorsTakesNoMoreOfItsCores() {
        workerAfter(master, workerIn(env));
        master.send(driverIn(env, "gateway"));
        String application = stateOf(master).activeApps()[0].id();
        assertEquals(1, stateOf(master).workers()[0].coresUsed());

        var executor = new DeployMessages.WorkerExecutorStateResponse(
                new ExecutorDescription(application, 0, 0, 1, 1024, ExecutorState.RUNNING()), Map$.MODULE$.empty());
        var late = new DeployMessages.WorkerSchedulerStateResponse(
                WORKER, CollectionConverters.asScala(List.of(executor)).toList(), none());
        assertEquals(1, workerAfter(master, late).coresUsed());
    }

    @Test
    void aWorkerIsLostWithItsOwnConnectionAndNotWithItsPredecessors() throws Exception {
        RpcEnv successor = processAt("127.0.0.2", 0);
        assertEquals(
                WorkerState.ALIVE(),
                workerAfter(masterFrom(successor), workerIn(successor)).state());

        reportLostConnection(successor.address());
        assertEquals(WorkerState.ALIVE(), stateOf(master).workers()[0].state());

        successor.shutdown();
        Eventually.holds(
                "the worker is lost", () -> stateOf(master).workers()[0].state() == WorkerState.DEAD());
    }

    @Test
    void aDriverReplacesItsPredecessorAndOutlivesThatOnesConnection() throws Exception {
        RpcEnv predecessor = processAt("127.0.0.2", 0);
        RpcEnv successor = processAt("127.0.0.3", predecessor.address().port());
        assertEquals(List.of("old"), driversAfter(predecessor, driverIn(predecessor, "old")));
        var register = driverIn(successor, "new");
        assertEquals(List.of("new"), driversAfter(successor, register));

        // A driver repeats its request if the answer is slow.
        driversAfter(successor, register);
        reportLostConnection(successor.address());
        assertEquals(1, stateOf(master).activeApps().length);
        assertEquals(1, stateOf(master).completedApps().length);
    }

    /** Each leader dies with the one worker, so no living executor shows which ids were given. */
    @Test
    void noLeaderGivesAnExecutorTheIdOfALostOne(@TempDir Path state) throws Exception {
        SparkConf shared = conf.clone()
                .set("spark.deploy.recoveryMode", "FILESYSTEM")
                .set("spark.deploy.recoveryDirectory", state.toString());
        var register = driverIn(processAt("127.0.0.2", 0), "gateway");
        var worker = workerIn(processAt("127.0.0.2", 0));
        var ids = new HashSet<Object>();
        for (int term = 0; term < 3; term++) {
            RpcEnv process = processAt("127.0.0.2", 0);
            RpcEndpointRef leader = process.setupEndpoint("Master", new SteadyMaster(process, 0, security, shared));
            Eventually.holds("it leads", () -> stateOf(leader).status() != RecoveryState.STANDBY());
            if (term == 0) {
                leader.send(worker);
                leader.send(register);
            } else {
                leader.send(new DeployMessages.WorkerSchedulerStateResponse(WORKER, none(), none()));
                leader.send(new DeployMessages.MasterChangeAcknowledged(
                        stateOf(leader).activeApps()[0].id()));
            }
            ids.add(stateOf(leader).activeApps()[0].executors().keys().head());
            process.shutdown();
            process.awaitTermination();
        }
        assertEquals(3, ids.size(), ids::toString);
    }

    /** Twenty looks make one patience. */
    @Test
    void aLeaderGivesWayOnceItsSupervisorHasFallenSilent() {
        look(100);
        assertFalse(endpoint.supervisorLost().isDone(), "It has never had one");
        for (int round = 0; round < 3; round++) {
            master.send(SteadyMaster.Supervised$.MODULE$);
            look(50);
            assertFalse(endpoint.supervisorLost().isDone());
        }
        look(11);
        assertTrue(endpoint.supervisorLost().isDone());
    }

    private void look(int times) {
        for (int look = 0; look < times; look++) {
            master.send(SteadyMaster.Look$.MODULE$);
        }
        stateOf(master);
    }

    /** All say that they are at one host, so two with the same port pass for a process and its successor. */
    private RpcEnv processAt(String boundHost, int port) {
        processes.add(RpcEnv.create("process", boundHost, "127.0.0.2", port, conf, security, 1, false));
        return processes.get(processes.size() - 1);
    }

    /** Spark tells only the address at which the other end listened, and not which connection it was. */
    private void reportLostConnection(RpcAddress address) throws IllegalAccessException {
        ((Dispatcher) FieldUtils.readField(env, "dispatcher", true)).postToAll(new RemoteProcessDisconnected(address));
    }

    private RpcEndpointRef masterFrom(RpcEnv process) {
        return process.setupEndpointRef(env.address(), "Master");
    }

    private DeployMessages.RegisterWorker workerIn(RpcEnv process) {
        RpcEndpointRef worker = process.setupEndpoint(WORKER, new SilentEndpoint(process));
        return new DeployMessages.RegisterWorker(
                WORKER, HOST, 1, worker, 1, 1024, "", env.address(), Map$.MODULE$.empty());
    }

    private DeployMessages.RegisterApplication driverIn(RpcEnv process, String name) {
        var command = new Command("", none(), Map$.MODULE$.empty(), none(), none(), none());
        var description = new ApplicationDescription(
                name,
                Option.empty(),
                command,
                "",
                ResourceProfile$.MODULE$.getOrCreateDefaultProfile(conf),
                Option.empty(),
                Option.empty(),
                Option.empty(),
                "");
        return new DeployMessages.RegisterApplication(
                description, process.setupEndpoint(name, new SilentEndpoint(process)));
    }

    private List<String> driversAfter(RpcEnv process, Object message) {
        RpcEndpointRef remote = masterFrom(process);
        remote.send(message);
        return Stream.of(stateOf(remote).activeApps())
                .map(application -> application.desc().name())
                .toList();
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
