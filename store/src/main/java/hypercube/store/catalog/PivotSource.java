package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.UnresolvedAlias;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Pivot;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import scala.jdk.javaapi.OptionConverters;
import scala.runtime.BoxedUnit;

/**
 * Where the values of a pivot or a crosstab came from, if Spark looked for them in the store's tables. They stay in the plan as
 * constants, so a query of another version has to check that it has the same.
 */
record PivotSource(Search search, Set<Expression> values) {
    private static final TreeNodeTag<PivotSource> TAG = new TreeNodeTag<>("hypercube.pivotSource");

    /** Spark Connect gives its search and its pivot the same column. A classic DataFrame gives them the same input. */
    private static final TreeNodeTag<Search> OF_COLUMN = new TreeNodeTag<>("hypercube.pivotSearch");

    private static final TreeNodeTag<Map<Expression, Search>> OF_INPUT = new TreeNodeTag<>("hypercube.pivotSearches");

    /** @param column selects the pivot's column from its input */
    record Search(Project column, VersionCatalog catalog, long version) {}

    /** Tags each pivot whose values were searched for. Spark hands the tag on to the aggregate that replaces it. */
    static Rule<LogicalPlan> recorder() {
        return new Recorder();
    }

    static Optional<PivotSource> of(LogicalPlan plan) {
        return OptionConverters.toJava(plan.getTagValue(TAG));
    }

    LogicalPlan check(LogicalPlan pivot, long wanted) {
        if (wanted != search.version) {
            if (!valuesNow().equals(values)) {
                throw new CodedException(
                        ErrorCode.TABLE_CHANGED,
                        "In version %d, a pivot does not have the columns that this query was built on; build it again."
                                .formatted(wanted));
            }
            pivot.setTagValue(TAG, new PivotSource(new Search(search.column, search.catalog, wanted), values));
        }
        return pivot;
    }

    private Set<Expression> valuesNow() {
        Dataset<Row> column = Dataset.ofRows(SparkSession.active(), search.column);
        List<Row> found = column.distinct().takeAsList(values.size() + 1);
        return found.stream().map(row -> Literal$.MODULE$.apply(row.get(0))).collect(Collectors.toSet());
    }

    private static final class Recorder extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (plan instanceof Project column && column.projectList().size() == 1 && isSearchForValues()) {
                TransposeSource.catalogBelow(column.child()).ifPresent(catalog -> note(column, catalog));
            }
            if (plan.containsPattern(TreePattern.PIVOT())) {
                plan.foreachWithSubqueries(operator -> {
                    if (operator instanceof Pivot pivot) {
                        searchOf(pivot).ifPresent(found -> tag(pivot, found));
                    }
                    return BoxedUnit.UNIT;
                });
            }
            return plan;
        }

        /** Nothing in a pivot's plan tells values that were found from values that the user has listed. */
        private static boolean isSearchForValues() {
            return StackWalker.getInstance()
                    .walk(frames ->
                            frames.anyMatch(frame -> frame.getMethodName().equals("collectPivotValues")));
        }

        private static void note(Project column, VersionCatalog catalog) {
            var search = new Search(
                    column.copy(column.projectList(), column.child()),
                    catalog,
                    catalog.versionForQuery().number());
            Expression selected = (Expression) column.projectList().head();
            Expression value = selected instanceof UnresolvedAlias alias ? alias.child() : selected;
            // A resolved column belongs to every plan that reads it.
            if (!value.resolved()) {
                value.setTagValue(OF_COLUMN, search);
            }
            var searches = new HashMap<>(searchesIn(column.child()));
            searches.put(value, search);
            column.child().setTagValue(OF_INPUT, searches);
        }

        private static Optional<Search> searchOf(Pivot pivot) {
            return OptionConverters.toJava(pivot.pivotColumn().getTagValue(OF_COLUMN))
                    .or(() -> Optional.ofNullable(searchesIn(pivot.child()).get(pivot.pivotColumn())));
        }

        private static Map<Expression, Search> searchesIn(LogicalPlan input) {
            return OptionConverters.toJava(input.getTagValue(OF_INPUT)).orElse(Map.of());
        }

        private static void tag(Pivot pivot, Search search) {
            // Another rule may have wrapped the constants.
            Set<Expression> values = asJava(pivot.pivotValues()).stream()
                    .flatMap(value -> asJava(value.collectLeaves()).stream())
                    .collect(Collectors.toSet());
            pivot.setTagValue(TAG, new PivotSource(search, values));
        }
    }
}
