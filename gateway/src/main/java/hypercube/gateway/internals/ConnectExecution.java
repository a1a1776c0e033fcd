package hypercube.gateway.internals;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.connect.service.ExecuteHolder;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** One request to execute a plan. Spark Connect gives each a thread of its own, which ends with it. */
public final class ConnectExecution {
    private static final String THREAD_PREFIX = "SparkConnectExecuteThread_opId=";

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
        return CollectionConverters.asJava(
                        SparkConnectService$.MODULE$.executionManager().listExecuteHolders())
                .stream()
                .filter(holder ->
                        holder.operationId().equals(id) && spark.getJobTags().contains(holder.jobTag()))
                .findAny()
                .map(ConnectExecution::new)
                .orElseThrow(() -> new CodedException(ErrorCode.CANCELLED, "The client has left."));
    }

    public String id() {
        return holder.operationId();
    }

    /** Empty for a DataFrame. */
    public String sql() {
        return holder.request().getPlan().getRoot().getSql().getQuery();
    }

    /** Returns the error that the client was sent, if any. */
    public Optional<Throwable> awaitEnd() {
        Uninterruptibles.joinUninterruptibly(thread);
        return OptionConverters.toJava(holder.responseObserver().getError());
    }
}
