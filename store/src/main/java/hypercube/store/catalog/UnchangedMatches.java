package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asScala;

import java.util.List;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Ascending$;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal$;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.NullsFirst$;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.RowNumber;
import org.apache.spark.sql.catalyst.expressions.SortOrder;
import org.apache.spark.sql.catalyst.expressions.WindowExpression;
import org.apache.spark.sql.catalyst.expressions.WindowSpecDefinition;
import org.apache.spark.sql.catalyst.plans.logical.DeleteAction;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.MergeRows;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.plans.logical.Window;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.types.Metadata;
import scala.Option;
import scala.collection.immutable.Seq;

/**
 * The rules by which a MERGE with WHEN NOT MATCHED BY SOURCE, and no WHEN MATCHED, keeps each matched row once. Spark writes
 * it once for each of its partners in the source.
 */
final class UnchangedMatches {
    private static final Expression NEVER = Literal$.MODULE$.FalseLiteral();
    private static final int CLAUSES_WITH_SPARKS_OWN = 2;

    private UnchangedMatches() {}

    private static <T> Seq<T> seq(T only) {
        return asScala(List.of(only)).toList();
    }

    private static <T> Seq<T> seq() {
        return asScala(List.<T>of()).toList();
    }

    /** A clause that never applies has Spark number the table's rows, and fail if it would write one twice. */
    static final class NumberRows extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (!(plan instanceof MergeIntoTable merge)
                    || VersionCatalog.draft().isEmpty()
                    || merge.matchedActions().nonEmpty()
                    || merge.notMatchedBySourceActions().isEmpty()) {
                return plan;
            }
            return merge.copy(
                    merge.targetTable(),
                    merge.sourceTable(),
                    merge.mergeCondition(),
                    UnchangedMatches.<MergeAction>seq(new DeleteAction(Option.apply(NEVER))),
                    merge.notMatchedActions(),
                    merge.notMatchedBySourceActions(),
                    merge.withSchemaEvolution());
        }
    }

    /** It does not matter which pair stays, since no clause reads its source's half. */
    static final class KeepOnePair extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (!(plan instanceof ReplaceData statement
                    && statement.operation() instanceof FileRewrite
                    && statement.query() instanceof MergeRows merge
                    && merge.matchedInstructions().size() == CLAUSES_WITH_SPARKS_OWN
                    && merge.matchedInstructions().head().condition().equals(NEVER))) {
                return plan;
            }
            Attribute row = merge.child()
                    .output()
                    .find(column -> column.name().equals(MergeRows.ROW_ID()))
                    .get();
            Seq<Expression> byRow = seq(row);
            Seq<SortOrder> order = seq(new SortOrder(row, Ascending$.MODULE$, NullsFirst$.MODULE$, seq()));
            var number = new RowNumber();
            var pair = new Alias(
                    new WindowExpression(number, new WindowSpecDefinition(byRow, order, number.frame())),
                    "pair",
                    NamedExpression.newExprId(),
                    seq(),
                    Option.<Metadata>empty(),
                    seq());
            var numbered = new Window(seq(pair), byRow, order, merge.child(), Option.empty());
            var isKept = new Or(new IsNull(row), new EqualTo(pair.toAttribute(), Literal$.MODULE$.apply(1)));
            return statement.withNewQuery(merge.withNewChildren(seq(new Filter(isKept, numbered))));
        }
    }
}
