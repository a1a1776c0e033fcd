package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.gateway.access.User;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.query.EarlierRun;
import hypercube.gateway.query.QueryLifecycle;
import hypercube.gateway.query.QuerySubmission;
import hypercube.gateway.query.ServerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.plans.logical.Command;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.DataWritingCommand;

/**
 * Puts a client's ordinary queries and DataFrames through the same admission, limits and audit as {@code CALL run}.
 *
 * <p>Connect has no hook around a request, but gives each execution a thread of its own. So a query begins when that
 * thread is about to optimise a plan that needs workers, and ends with the thread.
 */
final class PlainQueryInterceptor extends Rule<LogicalPlan> {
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
    private static final ThreadLocal<List<QueryLifecycle>> INLINE = new ThreadLocal<>();

    private final SparkSession session;

    PlainQueryInterceptor(SparkSession session) {
        this.session = session;
    }

    static void during(Runnable request) {
        var runs = new ArrayList<QueryLifecycle>();
        INLINE.set(runs);
        try {
            request.run();
        } catch (Throwable thrown) {
            failInline(() -> thrown);
            throw thrown;
        } finally {
            INLINE.remove();
            runs.forEach(QueryLifecycle::succeed);
        }
    }

    /** Ends the queries of the request that this thread answers itself. Empty if there are none, and otherwise the reason. */
    static Optional<CodedException> failInline(Supplier<Throwable> thrown) {
        Optional<CodedException> why = Optional.empty();
        for (var runs = INLINE.get(); runs != null && !runs.isEmpty(); ) {
            why = Optional.of(runs.remove(0).fail(thrown.get()));
        }
        return why;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        boolean executing = ConnectExecution.ownsThisThread();
        if (!executing && INLINE.get() == null || QueryLifecycle.admitted(session.sparkContext())) {
            return plan;
        }
        if (executing && computesRows(plan)) {
            ConnectExecution.ofThisThread(session.sparkContext()).limitUnreadRows();
        }
        if (!needsWorkers(plan)) {
            return plan;
        }
        if (!executing) {
            admit(plan, UUID.randomUUID().toString(), "explain", "", INLINE.get()::add);
            return plan;
        }
        var execution = ConnectExecution.ofThisThread(session.sparkContext());
        Consumer<QueryLifecycle> endWithIt = run -> execution.awaitEnd().ifPresentOrElse(run::fail, run::succeed);
        admit(plan, execution.id(), "query", execution.sql(), run -> {
            EarlierRun.namedBy(execution.request(), ServerContext.current())
                    .ifPresent(earlier -> earlier.reportIn(run.query()));
            run.query().answeredWhen(execution::isAnswered);
            run.query().tellRefusalTo(execution::fail);
            // The limit ends with the thread.
            run.limitPlanning();
            ENDINGS.execute(() -> endWithIt.accept(run));
        });
        return plan;
    }

    /** @param sql empty for a DataFrame, whose plan is logged instead */
    private void admit(LogicalPlan plan, String id, String action, String sql, Consumer<QueryLifecycle> endLater) {
        ServerContext serverContext = ServerContext.current();
        User user = serverContext.caller(session);
        String text = sql.isEmpty() ? StringUtils.abbreviate(plan.treeString(), MAX_TEXT) : sql;
        var run = new QueryLifecycle(
                serverContext, session, new QuerySubmission(id, user, user.name(), action, text, false));
        try {
            serverContext.contact().failIfCutOff();
            if (plan instanceof DataWritingCommand) {
                serverContext.beginWriting(run.query());
            }
            run.pinVersion();
            run.admit();
            endLater.accept(run);
        } catch (Throwable thrown) {
            throw run.fail(thrown);
        }
    }

    /** A command's finished answer, such as a piece of a file that is being fetched, is only handed over. */
    private static boolean computesRows(LogicalPlan plan) {
        return !(plan instanceof Command) && (plan.children().nonEmpty() || needsWorkers(plan));
    }

    private static boolean needsWorkers(LogicalPlan plan) {
        if (plan instanceof Command) {
            return plan instanceof DataWritingCommand || plan instanceof V2WriteCommand;
        }
        return plan.containsPattern(TreePattern.PLAN_EXPRESSION())
                || plan.exists(node -> !LOCAL.contains(node.getClass().getSimpleName()));
    }
}
