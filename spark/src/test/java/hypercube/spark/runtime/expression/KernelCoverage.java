package hypercube.spark.runtime.expression;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.spark.fixes.SparkFixesExtension;
import hypercube.spark.limits.ValueLimitsExtension;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GetStructField;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.ScalarSubquery;
import org.apache.spark.sql.catalyst.expressions.Unevaluable;
import org.apache.spark.sql.catalyst.expressions.WindowFunction;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateFunction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/**
 * Counts the expressions in some queries' optimised plans that run wholly as kernels. Each conjunct counts as one.
 * Columns, constants and tests of a column for null do not count.
 *
 * <p>The arguments are a folder with a Parquet file or folder for each table, and a folder of .sql files.
 */
final class KernelCoverage {
    private final Map<String, Integer> callsWithoutKernel = new TreeMap<>();
    private int expressions;
    private int covered;

    private KernelCoverage() {}

    public static void main(String[] arguments) throws IOException {
        var coverage = new KernelCoverage();
        try (var spark = SparkSession.builder()
                        .master("local[1]")
                        .config("spark.driver.host", "127.0.0.1")
                        .config("spark.ui.enabled", false)
                        .config(
                                "spark.sql.extensions",
                                SparkFixesExtension.class.getName() + "," + ValueLimitsExtension.class.getName())
                        .getOrCreate();
                var tables = Files.list(Path.of(arguments[0]));
                var files = Files.walk(Path.of(arguments[1]))) {
            for (Path table : tables.toList()) {
                spark.read()
                        .parquet(table.toString())
                        .createOrReplaceTempView(table.getFileName().toString());
            }
            for (Path query :
                    files.filter(file -> file.toString().endsWith(".sql")).toList()) {
                coverage.count(
                        spark.sql(Files.readString(query)).queryExecution().optimizedPlan());
            }
        }
        System.out.printf(
                "%d of %d; without: %s%n", coverage.covered, coverage.expressions, coverage.callsWithoutKernel);
    }

    private void count(LogicalPlan plan) {
        asJava(plan.expressions()).forEach(this::count);
        asJava(plan.children()).forEach(this::count);
        asJava(plan.subqueries()).forEach(this::count);
    }

    private void count(Expression expression) {
        if (expression instanceof Alias || expression instanceof And || isSupplied(expression)) {
            asJava(expression.children()).forEach(this::count);
        } else if (!expression.children().isEmpty()
                && !(expression instanceof IsNotNull test && test.child() instanceof Attribute)) {
            var compiler = new KernelCompiler(() -> {});
            compiler.compile(bound(expression));
            expressions++;
            covered += compiler.callsWithoutKernel().isEmpty() ? 1 : 0;
            for (Expression call : asJava(compiler.callsWithoutKernel())) {
                var types = asJava(call.children()).stream()
                        .map(argument -> argument.dataType().simpleString());
                callsWithoutKernel.merge(call.prettyName() + types.toList(), 1, Integer::sum);
            }
        }
    }

    private Expression bound(Expression expression) {
        if (isSupplied(expression)) {
            count(expression);
            return new BoundReference(0, expression.dataType(), true);
        }
        return expression.mapChildren(this::bound);
    }

    /** Whether an operator supplies its value, as with a column, an aggregate or a subquery. */
    private static boolean isSupplied(Expression expression) {
        return expression instanceof Unevaluable
                || expression instanceof GetStructField field && field.child() instanceof ScalarSubquery
                || expression instanceof AggregateFunction
                || expression instanceof WindowFunction;
    }
}
