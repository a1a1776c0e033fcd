package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.plans.logical.Deduplicate;
import org.apache.spark.sql.catalyst.plans.logical.GlobalLimit;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Offset;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.Sample;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.util.SchemaUtils;
import scala.collection.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** Refuses a statement whose condition may still choose among rows after {@link StoredSubqueries} has done its work. */
final class CorrelatedChoices {
    private static final Set<Class<?>> CHOICES =
            Set.of(GlobalLimit.class, Offset.class, Sample.class, Deduplicate.class);
    private static final Set<String> WITHOUT_ORDER = Set.of("count", "count_if", "min", "max", "bool_and", "bool_or");
    private static final Set<String> SUMS = Set.of("sum", "avg", "mean");

    private CorrelatedChoices() {}

    static void refuseIn(ReplaceData statement) {
        if (partsOf(statement.expressions()).anyMatch(CorrelatedChoices::isSubqueryThatChooses)) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "The condition has a correlated subquery that may choose other rows each time that it is read, so"
                            + " nothing was changed. Write it with EXISTS and no LIMIT, with min or max of values without a collation, or without correlation.");
        }
    }

    /** The expressions, and all that they consist of, without entering subqueries. */
    static Stream<Expression> partsOf(Seq<Expression> expressions) {
        return CollectionConverters.asJava(expressions).stream()
                .flatMap(whole -> Stream.concat(Stream.of(whole), partsOf(whole.children())));
    }

    private static boolean isSubqueryThatChooses(Expression part) {
        return part instanceof SubqueryExpression subquery && chooses(subquery.plan());
    }

    private static boolean chooses(LogicalPlan plan) {
        return CHOICES.contains(plan.getClass())
                || partsOf(plan.expressions()).anyMatch(part -> dependsOnOrder(part) || isSubqueryThatChooses(part))
                || choosesASpelling(plan)
                || CollectionConverters.asJava(plan.children()).stream().anyMatch(CorrelatedChoices::chooses);
    }

    /** Of the texts that a collation makes equal, a group keeps whichever comes first. */
    private static boolean choosesASpelling(LogicalPlan step) {
        return StoredSubqueries.mayChoose(step)
                && (SchemaUtils.hasNonUTF8BinaryCollation(step.schema())
                        || partsOf(step.expressions())
                                .anyMatch(part -> SchemaUtils.hasNonUTF8BinaryCollation(part.dataType())));
    }

    private static boolean dependsOnOrder(Expression part) {
        if (!(part instanceof AggregateFunction call)) {
            return part instanceof WindowExpression || !part.deterministic();
        }
        return SUMS.contains(call.prettyName())
                ? call.children().head().dataType().equals(DataTypes.DoubleType)
                        || call.children().head().dataType().equals(DataTypes.FloatType)
                : !WITHOUT_ORDER.contains(call.prettyName());
    }
}
