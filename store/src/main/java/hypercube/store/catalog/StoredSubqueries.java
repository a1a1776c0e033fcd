package hypercube.store.catalog;

import hypercube.spark.logical.CommonChoices;
import hypercube.spark.logical.Materialized;
import hypercube.spark.logical.PlanEquivalence;
import hypercube.spark.logical.Repeatability;
import hypercube.spark.logical.SharedSubplan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.spark.sql.catalyst.expressions.OuterReference;
import org.apache.spark.sql.catalyst.plans.logical.Aggregate;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationRef;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.Distinct;
import org.apache.spark.sql.catalyst.plans.logical.Except;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.Intersect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.Window;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.util.SchemaUtils;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Makes a stage of each subquery of a DELETE, UPDATE or MERGE whose rows may be an arbitrary choice, as under a LIMIT.
 * Spark copies a subquery to find the files, and for an UPDATE again to find the rows that stay. If the copies chose
 * differently, rows would be lost or doubled. A choice that several of those subqueries have, as when each reads one view,
 * is a stage of its own. A stage is computed once, when the statement runs and has its estimate.
 */
final class StoredSubqueries extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
    private static final List<Class<?>> MAY_CHOOSE =
            List.of(GlobalLimit.class, Offset.class, Sample.class, Window.class, Aggregate.class, Deduplicate.class);

    /** These choose only among texts that a collation makes equal. */
    private static final List<Class<?>> KEEP_ONE_SPELLING = List.of(Distinct.class, Intersect.class, Except.class);

    private final Predicate<LogicalPlan> isWanted;
    private final UnaryOperator<LogicalPlan> rowsOf;
    private final Map<Object, SharedSubplan> stored = new HashMap<>();

    private StoredSubqueries(Predicate<LogicalPlan> isWanted, UnaryOperator<LogicalPlan> rowsOf) {
        this.isWanted = isWanted;
        this.rowsOf = rowsOf;
    }

    static LogicalPlan in(LogicalPlan plan) {
        if (!(plan instanceof ReplaceData)) {
            return plan;
        }
        Map<Object, LogicalPlan> parts = new HashMap<>();
        collect(plan, isWholeIn(plan), parts);
        var common = new CommonChoices(plan, parts.values(), StoredSubqueries::isChoice);
        LogicalPlan agreed =
                plan.transformDownWithSubqueries(new StoredSubqueries(common::isToBeStored, common::rowsOf));
        var statement = (ReplaceData)
                agreed.transformDownWithSubqueries(new StoredSubqueries(isWholeIn(agreed), UnaryOperator.identity()));
        CorrelatedChoices.refuseIn(statement);
        return statement;
    }

    @Override
    public boolean isDefinedAt(LogicalPlan plan) {
        return isWanted.test(plan);
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        SharedSubplan stage = stored.computeIfAbsent(
                PlanEquivalence.key(plan),
                first -> new SharedSubplan(SparkSession.active(), rowsOf.apply(plan), Option.empty()));
        return StandIn.of(plan, new Materialized(stage.plan().output(), stage).newInstance());
    }

    /** Only a whole subquery, or what has a name, is the same in every copy. */
    private static Predicate<LogicalPlan> isWholeIn(LogicalPlan statement) {
        List<LogicalPlan> subqueries = CollectionConverters.asJava(statement.subqueriesAll());
        return plan -> (plan instanceof SubqueryAlias || subqueries.contains(plan))
                && stepsOf(plan).stream().anyMatch(StoredSubqueries::mayChoose)
                && standsAlone(plan, stepsOf(plan));
    }

    private static void collect(LogicalPlan plan, Predicate<LogicalPlan> isPart, Map<Object, LogicalPlan> parts) {
        if (isPart.test(plan)) {
            parts.put(PlanEquivalence.key(plan), plan);
        } else {
            CollectionConverters.asJava(plan.children()).forEach(child -> collect(child, isPart, parts));
            CollectionConverters.asJava(plan.subqueries()).forEach(rows -> collect(rows, isPart, parts));
        }
    }

    private static boolean isChoice(LogicalPlan step) {
        boolean isListed = MAY_CHOOSE.contains(step.getClass()) || KEEP_ONE_SPELLING.contains(step.getClass());
        return isListed && Repeatability.mayVary(step) && standsAlone(step, stepsOf(step));
    }

    private static List<LogicalPlan> stepsOf(LogicalPlan plan) {
        List<LogicalPlan> steps = new ArrayList<>();
        plan.foreachWithSubqueries(step -> {
            steps.add(step);
            return BoxedUnit.UNIT;
        });
        return steps;
    }

    static boolean mayChoose(LogicalPlan step) {
        return MAY_CHOOSE.contains(step.getClass())
                || !step.deterministic()
                || KEEP_ONE_SPELLING.contains(step.getClass()) && SchemaUtils.hasNonUTF8BinaryCollation(step.schema());
    }

    private static boolean standsAlone(LogicalPlan plan, List<LogicalPlan> steps) {
        Set<Long> defined = steps.stream()
                .filter(CTERelationDef.class::isInstance)
                .map(step -> ((CTERelationDef) step).id())
                .collect(Collectors.toSet());
        // A subquery within the plan can refer only to the level just above it.
        return !plan.exists(step ->
                        CorrelatedChoices.partsOf(step.expressions()).anyMatch(OuterReference.class::isInstance))
                && steps.stream()
                        .noneMatch(step ->
                                step instanceof CTERelationRef reference && !defined.contains(reference.cteId()));
    }
}
