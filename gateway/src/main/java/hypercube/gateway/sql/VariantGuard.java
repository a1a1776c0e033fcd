package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.input.CheckScannedVariants;
import hypercube.store.table.VariantCheck;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LocalRelation;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.SparkPlan;
import scala.runtime.BoxedUnit;

/**
 * Keeps a malformed VARIANT out of everyone's queries. Only a client's own rows and a scan can bring a variant's bytes,
 * since no literal or function takes them.
 */
final class VariantGuard {
    private VariantGuard() {}

    static void install(SparkSessionExtensions extensions) {
        extensions.injectCheckRule(session -> VariantGuard::checkLocalRows);
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> preColumnarTransitions() {
                return new CheckScannedVariants();
            }
        });
    }

    private static BoxedUnit checkLocalRows(LogicalPlan analysed) {
        if (analysed.containsPattern(TreePattern.LOCAL_RELATION())) {
            analysed.foreachWithSubqueries(VariantGuard::checkOperator);
        }
        return BoxedUnit.UNIT;
    }

    private static BoxedUnit checkOperator(LogicalPlan operator) {
        if (operator instanceof LocalRelation rows
                && VariantCheck.isNeededFor(rows.schema())
                && !asJava(rows.data()).stream().allMatch(VariantCheck.ofRows(rows.schema()))) {
            throw new CodedException(
                    ErrorCode.UNSUPPORTED_INPUT,
                    "The rows hold a malformed VARIANT, or one that Spark cannot read. Send it as text, and use parse_json.");
        }
        return BoxedUnit.UNIT;
    }
}
