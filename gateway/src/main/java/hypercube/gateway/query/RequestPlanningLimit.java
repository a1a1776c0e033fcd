package hypercube.gateway.query;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.User;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.gateway.quarantine.QueryFingerprint;
import hypercube.spark.runtime.scope.PlanningLimit;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;

/**
 * Bounds the planning of a request from its start. A query has a limit of its own, but only once it has been parsed and
 * analysed, and a statement that needs no workers never becomes one.
 *
 * <p>Connect has no hook around an execution, so its limit begins with the parser or with this rule of the analyser.
 */
public final class RequestPlanningLimit extends Rule<LogicalPlan> {
    /** Of processor time. A user may have as many requests beyond it as running queries. */
    private static final Duration LONG_PLANNING = Duration.ofSeconds(10);

    private static final ThreadLocal<PlanningLimit> OF_EXECUTION = new ThreadLocal<>();

    private final SparkContext spark;

    public RequestPlanningLimit(SparkContext spark) {
        this.spark = spark;
    }

    /** Does nothing unless this is an execution's thread. The limit ends with the thread. */
    public static void watchExecution(SparkContext spark) {
        if (OF_EXECUTION.get() == null && ConnectExecution.ownsThisThread()) {
            var execution = ConnectExecution.ofThisThread(spark);
            OF_EXECUTION.set(watch(execution.user(), () -> false, execution::fail));
            ServerContext.current()
                    .users()
                    .flatMap(users -> users.named(execution.user()))
                    .filter(user -> !user.mayDoAnything()
                            && QueryFingerprint.of(execution.request()).isPresent())
                    .ifPresent(analyst -> awaitTurn(analyst, execution));
        }
    }

    /** The calls that watch and cancel queries are no queries themselves, and so never wait. */
    private static void awaitTurn(User analyst, ConnectExecution execution) {
        PlanningTurns turns = ServerContext.current().planning();
        Thread thread = Thread.currentThread();
        execution.afterEnd(() -> turns.leave(thread));
        turns.await(analyst);
    }

    /** @param answer tells the client why the request is about to be stopped */
    public static PlanningLimit watch(String user, BooleanSupplier isGivenUp, Consumer<CodedException> answer) {
        int turns = ServerContext.current()
                .users()
                .flatMap(users -> users.named(user))
                .map(User::queries)
                .orElse(Integer.MAX_VALUE);
        Runnable refuse = () -> answer.accept(new CodedException(
                ErrorCode.LIMIT_REACHED,
                "%s already has %d requests that take long to plan. Try again when some have ended."
                        .formatted(user, turns)));
        return PlanningLimit.watch(
                        GatewaySetting.PLANNING_TIMEOUT.duration(
                                ServerContext.current().conf()),
                        isGivenUp,
                        () -> answer.accept(QueryLifecycle.plannedTooLong().exception()))
                .takingTurns(new PlanningLimit.Turns(user, turns, LONG_PLANNING, refuse));
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        watchExecution(spark);
        return plan;
    }
}
