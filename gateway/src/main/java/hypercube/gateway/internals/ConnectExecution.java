package hypercube.gateway.internals;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.limits.GatherBudget;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.apache.commons.lang3.ThreadUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.sql.connect.service.ExecuteHolder;
import org.apache.spark.sql.connect.service.ExecuteKey;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.sparkproject.connect.grpc.Status;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** One request to execute a plan. Spark Connect gives each a thread of its own, which ends with it. */
public final class ConnectExecution {
    private static final String THREAD_PREFIX = "SparkConnectExecuteThread_opId=";
    private static final ExecutorService WAITERS = Executors.newCachedThreadPool();

    private final Thread thread = Thread.currentThread();
    private final ExecuteHolder holder;

    private ConnectExecution(ExecuteHolder holder) {
        this.holder = holder;
    }

    public static boolean ownsThisThread() {
        return Thread.currentThread().getName().startsWith(THREAD_PREFIX);
    }

    public static ConnectExecution ofThisThread(SparkContext spark) {
        String id = Thread.currentThread().getName().substring(THREAD_PREFIX.length());
        return tagging(spark)
                .filter(holder -> holder.operationId().equals(id))
                .findAny()
                .map(ConnectExecution::new)
                .orElseThrow(() -> new CodedException(ErrorCode.CANCELLED, "The client has left."));
    }

    /** This may also be a thread that Spark has started for the execution, whose end is then not the execution's. */
    public static Optional<ConnectExecution> servedByThisThread(SparkContext spark) {
        return tagging(spark).findAny().map(ConnectExecution::new);
    }

    private static Stream<ExecuteHolder> tagging(SparkContext spark) {
        var tags = spark.getJobTags();
        return CollectionConverters.asJava(
                        SparkConnectService$.MODULE$.executionManager().listExecuteHolders())
                .stream()
                .filter(holder -> tags.contains(holder.jobTag()));
    }

    /**
     * Completes when Spark has stopped working on a request whose handler has responded or returned, and tells whether it succeeded.
     * An execution outlives its handler if the client may reattach, or has left while it cannot be interrupted.
     *
     * @param closedWell whether the handler has ended the call without an error
     */
    public static CompletableFuture<Boolean> afterHandler(Object request, boolean closedWell) {
        if (!(request instanceof ExecutePlanRequest execution)) {
            return CompletableFuture.completedFuture(closedWell);
        }
        Optional<ExecuteHolder> holder = holderOf(execution);
        Collection<Thread> threads = ThreadUtils.findThreadsByName(THREAD_PREFIX + execution.getOperationId());
        return CompletableFuture.supplyAsync(
                () -> {
                    threads.forEach(Uninterruptibles::joinUninterruptibly);
                    return holder.map(
                                    ended -> ended.responseObserver().getError().isEmpty())
                            .orElse(closedWell);
                },
                WAITERS);
    }

    /** Whether {@link #limitUnreadRows} has been called for the request. */
    public static boolean limitsUnreadRows(ExecutePlanRequest execution) {
        return holderOf(execution).filter(ResponseBuffer::isInstalledIn).isPresent();
    }

    /** That of the execution which this thread works for, once {@link #limitUnreadRows} has been called for it. */
    public static Optional<GatherBudget> gatherBudget(SparkContext spark) {
        return ResponseBuffer.ofJob(CollectionConverters.asJava(spark.getJobTags()))
                .map(GatherBudget.class::cast);
    }

    private static Optional<ExecuteHolder> holderOf(ExecutePlanRequest execution) {
        var key = new ExecuteKey(
                execution.getUserContext().getUserId(), execution.getSessionId(), execution.getOperationId());
        return OptionConverters.toJava(
                SparkConnectService$.MODULE$.executionManager().getExecuteHolder(key));
    }

    public String id() {
        return holder.operationId();
    }

    public String user() {
        return holder.request().getUserContext().getUserId();
    }

    public ClientType client() {
        return new ClientType(holder.request().getClientType());
    }

    public Object request() {
        return holder.request();
    }

    /** Runs the action once the execution's thread has ended. */
    public void afterEnd(Runnable action) {
        WAITERS.execute(() -> {
            Uninterruptibles.joinUninterruptibly(thread);
            action.run();
        });
    }

    /** Empty for a DataFrame. */
    public String sql() {
        return holder.request().getPlan().getRoot().getSql().getQuery();
    }

    /** Whether Spark has made the last response, or the error. The thread may go on for a while. */
    public boolean isAnswered() {
        return holder.responseObserver().completed();
    }

    /** Answers the client at once, unless Spark has done so. Whatever the thread answers later is lost. */
    public void fail(CodedException why) {
        try {
            holder.responseObserver().onError(ConnectError.of(Status.RESOURCE_EXHAUSTED, why));
        } catch (IllegalStateException answered) {
            // The first answer stands.
        }
    }

    /** From now on its unread rows count against the gateway's budget, and it fails if they do not fit. */
    public void limitUnreadRows() {
        ResponseBuffer.install(holder, this::fail);
    }

    /** Returns the error that the client was sent, if any. */
    public Optional<Throwable> awaitEnd() {
        Uninterruptibles.joinUninterruptibly(thread);
        return OptionConverters.toJava(holder.responseObserver().getError()).map(this::unwrapped);
    }

    private Throwable unwrapped(Throwable sent) {
        var session = new ConnectSession(user(), holder.request().getSessionId());
        return ConnectError.behind(Status.fromThrowable(sent), Status.trailersFromThrowable(sent), Optional.of(session))
                .orElse(sent);
    }
}
