package hypercube.spark.fuzz;

import hypercube.spark.logical.FlattenedJoins;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.LocalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Sort;
import scala.jdk.javaapi.CollectionConverters;
import scala.jdk.javaapi.OptionConverters;

/** What stock Spark's optimiser makes of a query. The engine is excused only for what shows here. */
record SparksPlan(LogicalPlan root) {
    static SparksPlan of(Engines engines, Statement query) {
        return new SparksPlan(engines.stock.sql(query.sql()).queryExecution().optimizedPlan());
    }

    /** Whether a limit, or a join that is not inner, was pushed between two inner joins. */
    boolean cutsABlock() {
        return find(SparksPlan::isInner)
                .flatMap(
                        join -> join.find(node -> node instanceof LocalLimit || node instanceof Join && !isInner(node)))
                .anyMatch(SparksPlan::joins);
    }

    /** Whether the one key of an inner join is {@code t0.tag + t1.tag}, which reads two tables and so ends a block. */
    boolean joinsOnlyByASum() {
        return find(SparksPlan::isInner)
                .map(plan -> ((Join) plan.root).condition())
                .anyMatch(condition -> {
                    var keys = OptionConverters.toJava(condition).stream()
                            .flatMap(all -> CollectionConverters.asJava(FlattenedJoins.conjuncts(all)).stream())
                            .filter(test -> test instanceof EqualTo || test instanceof EqualNullSafe)
                            .toList();
                    return keys.size() == 1 && keys.get(0).toString().matches(".*\\(tag#\\d+ \\+ tag#\\d+\\).*");
                });
    }

    /** In the query itself, or in any of its scalar subqueries. */
    boolean limitsAJoin() {
        var subqueries =
                CollectionConverters.asJava(root.subqueriesAll()).stream().map(SparksPlan::new);
        return Stream.concat(Stream.of(this), subqueries)
                .flatMap(plan -> plan.find(LocalLimit.class::isInstance))
                .anyMatch(SparksPlan::joins);
    }

    boolean sortsAJoin() {
        return find(Sort.class::isInstance).anyMatch(SparksPlan::joins);
    }

    private boolean joins() {
        return find(SparksPlan::isInner).findAny().isPresent();
    }

    private Stream<SparksPlan> find(Predicate<LogicalPlan> wanted) {
        var below = CollectionConverters.asJava(root.children()).stream()
                .flatMap(child -> new SparksPlan(child).find(wanted));
        return Stream.concat(Stream.of(this).filter(plan -> wanted.test(plan.root)), below);
    }

    private static boolean isInner(LogicalPlan node) {
        return node instanceof Join join && join.joinType() instanceof InnerLike;
    }
}
