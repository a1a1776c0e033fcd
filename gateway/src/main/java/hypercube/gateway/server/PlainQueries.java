package hypercube.gateway.server;

import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.gateway.access.User;
import hypercube.gateway.query.Desk;
import hypercube.gateway.query.Request;
import hypercube.gateway.query.Run;
import hypercube.store.catalog.OneVersionExtension;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connect.service.ExecuteHolder;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.apache.spark.sql.execution.command.DataWritingCommand;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Puts a client's ordinary queries and DataFrames through the same admission, limits and audit as {@code CALL run}.
 *
 * <p>Connect has no hook around a request, but gives each execution a thread of its own. So a query begins when that
 * thread is about to optimise a plan that needs workers, and ends with the thread.
 */
final class PlainQueries extends Rule<LogicalPlan> {
    private static final String EXECUTION_THREAD = "SparkConnectExecuteThread_opId=";
    private static final int MAX_TEXT = 8192;

    /** Spark answers these on the driver when all that is below them is local. */
    private static final Set<String> LOCAL = Set.of(
            "LocalRelation",
            "CommandResult",
            "Project",
            "Filter",
            "GlobalLimit",
            "LocalLimit",
            "SubqueryAlias",
            "View");

    private static final ExecutorService ENDINGS = Executors.newCachedThreadPool();

    /** Set while this thread handles a request that it answers itself, such as a DataFrame's explain(). */
    private static final ThreadLocal<List<Run>> INLINE = new ThreadLocal<>();

    private final SparkSession session;

    PlainQueries(SparkSession session) {
        this.session = session;
    }

    static void during(Runnable request) {
        var runs = new ArrayList<Run>();
        INLINE.set(runs);
        try {
            request.run();
        } finally {
            INLINE.remove();
            runs.forEach(Run::succeed);
        }
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        Thread thread = Thread.currentThread();
        boolean executing = thread.getName().startsWith(EXECUTION_THREAD);
        if (!executing && INLINE.get() == null || Run.admitted(session.sparkContext()) || !needsWorkers(plan)) {
            return plan;
        }
        if (!executing) {
            return admit(plan, UUID.randomUUID().toString(), "explain", "", INLINE.get()::add);
        }
        ExecuteHolder execution = execution(thread.getName().substring(EXECUTION_THREAD.length()));
        String sql = execution.request().getPlan().getRoot().getSql().getQuery();
        return admit(
                plan,
                execution.operationId(),
                "query",
                sql,
                run -> ENDINGS.execute(() -> endWith(thread, execution, run)));
    }

    /** @param sql empty for a DataFrame, whose plan is logged instead */
    private LogicalPlan admit(LogicalPlan plan, String id, String action, String sql, Consumer<Run> endLater) {
        Desk desk = Desk.current();
        User user = desk.caller(session);
        String text = sql.isEmpty() ? StringUtils.abbreviate(plan.treeString(), MAX_TEXT) : sql;
        var run = new Run(desk, session, new Request(id, user, user.name(), action, text, false));
        try {
            LogicalPlan bound = run.onOneVersion(() -> OneVersionExtension.bind(plan));
            run.admit();
            endLater.accept(run);
            return bound;
        } catch (Throwable thrown) {
            throw run.fail(thrown);
        }
    }

    private ExecuteHolder execution(String operationId) {
        return CollectionConverters.asJava(
                        SparkConnectService$.MODULE$.executionManager().listExecuteHolders())
                .stream()
                .filter(holder -> holder.operationId().equals(operationId)
                        && session.sparkContext().getJobTags().contains(holder.jobTag()))
                .findAny()
                .orElseThrow(() -> new CodedException(ErrorCode.CANCELLED, "The client has left."));
    }

    private static void endWith(Thread thread, ExecuteHolder execution, Run run) {
        Uninterruptibles.joinUninterruptibly(thread);
        Option<Throwable> error = execution.responseObserver().getError();
        if (error.isDefined()) {
            run.fail(error.get());
        } else {
            run.succeed();
        }
    }

    private static boolean needsWorkers(LogicalPlan plan) {
        if (plan instanceof Command) {
            return plan instanceof DataWritingCommand || plan instanceof V2WriteCommand;
        }
        return plan.containsPattern(TreePattern.PLAN_EXPRESSION())
                || plan.exists(node -> !LOCAL.contains(node.getClass().getSimpleName()));
    }
}
