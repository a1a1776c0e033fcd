package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.Json;
import hypercube.gateway.result.KeptResult;
import hypercube.spark.logical.ResultMark;
import hypercube.store.catalog.StandIn;
import java.util.HashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.expressions.MetadataAttribute;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import scala.runtime.BoxedUnit;

/**
 * Has each {@link ResultCall} mean what it does when its query runs. A DataFrame remembers the results that it was built on.
 * So its calls are asked again when a query names its view, in time for a night to order its queries, and when it is run.
 */
final class ResultBinding {
    private static final ThreadLocal<Boolean> IS_SETTLING = ThreadLocal.withInitial(() -> false);

    /** Makes the store ready for a session. */
    private final Consumer<SparkSession> prepare;

    ResultBinding(Consumer<SparkSession> prepare) {
        this.prepare = prepare;
    }

    void install(SparkSessionExtensions extensions) {
        extensions.injectResolutionRule(session ->
                rule(plan -> ResultMark.inNewViews(plan, mark -> planOf(current(mark)))));
        extensions.injectCheckRule(session -> plan -> {
            requireOneChoiceEach(plan);
            return BoxedUnit.UNIT;
        });
        extensions.injectPlanNormalizationRule(session -> rule(this::bound));
    }

    /** For a query whose run has begun. It keeps the results that this analysis finds, which are those that its report names. */
    static <T> T settling(Supplier<T> analysis) {
        boolean outer = IS_SETTLING.get();
        IS_SETTLING.set(true);
        try {
            return analysis.get();
        } finally {
            IS_SETTLING.set(outer);
        }
    }

    /**
     * A night's query gets another night's result of only new tuples if it names that night, or asks for the tuples that are
     * new since the same version. Passing over that result would silently give an outdated one.
     */
    static void requireWantedRows(SparkSession session, LogicalPlan analysed) {
        for (ResultMark mark : ResultMark.allIn(analysed)) {
            ResultCall call = Json.read(mark.call(), ResultCall.class);
            boolean isOtherNights = GatewayNights.of(session)
                    .filter(night -> !night.hasQuery(call.query()))
                    .isPresent();
            if (mark.lacksWantedRows() && call.night() == null && isOtherNights) {
                throw new CodedException(
                        ErrorCode.BAD_SQL,
                        "[BAD_ARGUMENT] The latest result of %s has only the tuples that are new since version %s. Write night => '%s' to read those, or name a night that has the whole result."
                                .formatted(
                                        call.query(),
                                        mark.since().get(),
                                        KeptResult.allIn(mark.rows()).get(0).night()));
            }
        }
    }

    static LogicalPlan planOf(ResultMark mark) {
        return mark.settled(IS_SETTLING.get()).plan();
    }

    /** The marks are removed, so planning a part of a running query again cannot move it on. */
    private LogicalPlan bound(LogicalPlan plan) {
        LogicalPlan bound = ResultMark.replaced(plan, mark -> (mark.isSettled() ? mark : current(mark)).rows());
        if (bound != plan) {
            requireOneChoiceEach(bound);
        }
        return bound;
    }

    /** Its columns are those of the old plan, to which other operators refer. */
    private ResultMark current(ResultMark old) {
        ResultCall call = Json.read(old.call(), ResultCall.class);
        prepare.accept(SparkSession.active());
        ResultMark fresh = call.answer(SparkSession.active());
        var shown = new StructType(Stream.of(old.rows().schema().fields())
                .filter(column -> !MetadataAttribute.isValid(column.metadata()))
                .toArray(StructField[]::new));
        boolean fits = DataType$.MODULE$.equalsIgnoreNullability(fresh.rows().schema(), shown);
        boolean mustStay =
                old.isUnderSince() || shown.size() < old.rows().schema().size();
        boolean isSame = fits && runsIn(fresh.rows()).equals(runsIn(old.rows()));
        // A resumed night compares plans, which must not show whether a DataFrame was built before its result or after.
        boolean isChained = GatewayNights.of(SparkSession.active())
                .filter(night -> night.hasQuery(call.query()))
                .isPresent();
        if (isSame && (!isChained || mustStay)) {
            return old;
        } else if (!fits || mustStay) {
            throw changed(call.query());
        }
        return fresh.withRows(StandIn.of(old.rows(), fresh.rows()));
    }

    private static List<String> runsIn(LogicalPlan plan) {
        return KeptResult.allIn(plan).stream().map(KeptResult::run).toList();
    }

    /** Each call looks for itself, and a night may publish between two looks, or between the making of two DataFrames. */
    private static void requireOneChoiceEach(LogicalPlan plan) {
        var runs = new HashMap<List<String>, String>();
        for (KeptResult result : KeptResult.allIn(plan)) {
            String first = runs.putIfAbsent(List.of(result.query(), result.asked()), result.run());
            if (first != null && !first.equals(result.run())) {
                throw changed(result.query());
            }
        }
    }

    private static CodedException changed(String query) {
        return new CodedException(
                ErrorCode.TABLE_CHANGED,
                "Another result of %s has appeared since a part of this query was built. Build it again, or name the nights."
                        .formatted(query));
    }

    private static Rule<LogicalPlan> rule(UnaryOperator<LogicalPlan> change) {
        return new Rule<>() {
            @Override
            public LogicalPlan apply(LogicalPlan plan) {
                return change.apply(plan);
            }
        };
    }
}
