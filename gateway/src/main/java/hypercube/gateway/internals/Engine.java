package hypercube.gateway.internals;

import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkEnv;
import org.apache.spark.deploy.SparkHadoopUtil;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry;
import org.apache.spark.sql.catalyst.analysis.FunctionRegistry$;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;

/** What the Spark in this process knows or does, and offers no public way to ask for. */
public final class Engine {
    private Engine() {}

    /** Works on executors too. */
    public static Configuration hadoopSettings() {
        return SparkHadoopUtil.get().newConfiguration(SparkEnv.get().conf());
    }

    /** The functions that only DataFrames can call. */
    public static FunctionRegistry internalFunctions() {
        return FunctionRegistry$.MODULE$.internal();
    }

    /** A command would also be run. */
    public static Dataset<Row> analyse(SparkSession session, LogicalPlan parsed) {
        return Dataset.ofRows(session, parsed);
    }
}
