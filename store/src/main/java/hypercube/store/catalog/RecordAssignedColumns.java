package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.store.TableDraft;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAttribute;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateStarAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import scala.collection.immutable.Seq;
import scala.runtime.BoxedUnit;

/**
 * Tells the draft which columns an UPDATE or MERGE assigns to. It reads the statement as it is written, since Spark goes
 * on to assign every other column to itself.
 */
final class RecordAssignedColumns extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        VersionCatalog.draft()
                .ifPresent(draft -> plan.foreach(step -> {
                    record(step, draft);
                    return BoxedUnit.UNIT;
                }));
        return plan;
    }

    private static void record(LogicalPlan step, TableDraft draft) {
        if (step instanceof UpdateTable update) {
            record(update.assignments(), draft, (column, value) -> false);
        } else if (step instanceof MergeIntoTable merge) {
            for (var action : asJava(merge.expressions())) {
                if (action instanceof UpdateAction update) {
                    boolean isMatched = merge.matchedActions().exists(own -> own == action);
                    record(
                            update.assignments(),
                            draft,
                            (column, value) ->
                                    isMatched && equalTo(column, merge).anyMatch(value::equals));
                } else if (action instanceof UpdateStarAction) {
                    columnsOf(draft).stream()
                            .filter(column -> equalTo(column, merge).noneMatch(other -> isNamed(other, column)))
                            .forEach(draft::assigns);
                }
            }
        }
    }

    /** A key may have the table's name before the column's, and a field's after it. */
    private static void record(
            Seq<Assignment> assignments, TableDraft draft, BiPredicate<String, Expression> changesNothing) {
        for (Assignment assignment : asJava(assignments)) {
            if (assignment.key() instanceof UnresolvedAttribute key) {
                columnsOf(draft).stream()
                        .filter(column -> asJava(key.nameParts()).stream().anyMatch(column::equalsIgnoreCase))
                        .filter(column -> !changesNothing.test(column, assignment.value()))
                        .forEach(draft::assigns);
            }
        }
    }

    /** The other columns that the ON says are equal to this one of the target. Assigning one of them keeps a row's key. */
    private static Stream<UnresolvedAttribute> equalTo(String column, MergeIntoTable merge) {
        String target = merge.targetTable() instanceof SubqueryAlias alias
                ? alias.alias()
                : merge.targetTable() instanceof UnresolvedRelation table
                        ? table.multipartIdentifier().last()
                        : "";
        Predicate<UnresolvedAttribute> isOwn = side -> side.nameParts().size() == 2
                && side.nameParts().head().equalsIgnoreCase(target)
                && isNamed(side, column);
        return conjunctsOf(merge.mergeCondition())
                .flatMap(test -> test instanceof EqualTo equality
                                && equality.left() instanceof UnresolvedAttribute left
                                && equality.right() instanceof UnresolvedAttribute right
                                && isOwn.test(left) != isOwn.test(right)
                        ? Stream.of(isOwn.test(left) ? right : left)
                        : Stream.empty());
    }

    private static Stream<Expression> conjunctsOf(Expression condition) {
        return condition instanceof And both
                ? Stream.concat(conjunctsOf(both.left()), conjunctsOf(both.right()))
                : Stream.of(condition);
    }

    private static boolean isNamed(UnresolvedAttribute side, String column) {
        return side.nameParts().last().equalsIgnoreCase(column);
    }

    private static List<String> columnsOf(TableDraft draft) {
        return draft.found().map(table -> List.of(table.schema().fieldNames())).orElse(List.of());
    }
}
