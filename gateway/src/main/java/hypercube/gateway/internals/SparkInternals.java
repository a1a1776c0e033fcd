package hypercube.gateway.internals;

import java.util.List;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkEnv;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry$;
import org.apache.spark.sql.catalyst.catalog.TempVariableManager;
import org.apache.spark.sql.catalyst.catalog.VariableDefinition;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.ExpressionUtils;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import scala.jdk.javaapi.CollectionConverters;

/** What the Spark in this process knows or does, and offers no public way to ask for. */
public final class SparkInternals {
    private SparkInternals() {}

    /** Works on executors too. */
    public static Configuration hadoopSettings() {
        return SparkHadoopUtil.get().newConfiguration(SparkEnv.get().conf());
    }

    /** Changes the running driver's own settings, and gives the value that then holds. */
    public static String setIfMissing(SparkContext spark, String name, String value) {
        return spark.conf().setIfMissing(name, value).get(name);
    }

    /** The functions that only DataFrames can call. */
    public static FunctionRegistry internalFunctions() {
        return FunctionRegistry$.MODULE$.internal();
    }

    /** The session's SQL variables, which Spark can look up but not list. */
    @SuppressWarnings("unchecked")
    public static List<VariableDefinition> variables(SparkSession session) {
        TempVariableManager manager = session.sessionState().catalogManager().tempVariableManager();
        synchronized (manager) {
            try {
                var variables = (scala.collection.Map<String, VariableDefinition>)
                        FieldUtils.readField(manager, "variables", true);
                return List.copyOf(CollectionConverters.asJava(variables).values());
            } catch (IllegalAccessException forbidden) {
                throw new IllegalStateException(forbidden);
            }
        }
    }

    /** A session with the same settings and temporary objects, which goes its own way from now on. */
    public static SparkSession copyOf(SparkSession session) {
        SparkSession copy = session.cloneSession();
        for (VariableDefinition variable : variables(session)) {
            copy.sessionState()
                    .catalogManager()
                    .tempVariableManager()
                    .create(
                            CollectionConverters.asScala(
                                            List.of(variable.identifier().name()))
                                    .toSeq(),
                            variable,
                            true);
        }
        return copy;
    }

    /** Analyses a query. Do not pass a command, since Spark would also run it. */
    public static Dataset<Row> analyse(SparkSession session, LogicalPlan parsed) {
        return Dataset.ofRows(session, parsed);
    }

    public static Column columnOf(Expression value) {
        return ExpressionUtils.column(value);
    }

    /** Analyses a command and runs it. */
    public static void carryOut(SparkSession session, LogicalPlan parsed) {
        Dataset.ofRows(session, parsed).queryExecution().assertCommandExecuted();
    }

    /** Whether Spark will read the whole of a plan that is already normalised from its cache. */
    public static boolean isCached(SparkSession session, LogicalPlan plan) {
        return session.sharedState().cacheManager().useCachedData(plan) instanceof InMemoryRelation;
    }
}
