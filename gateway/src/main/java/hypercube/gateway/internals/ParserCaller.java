package hypercube.gateway.internals;

import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connect.planner.SparkConnectPlanner;

/** Tells a parser which of Spark's two ways a statement has come by. */
public final class ParserCaller {
    private ParserCaller() {}

    /** True for a relation that Connect plans, and false for a statement that is given to a session. */
    public static boolean isConnectPlanner() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                        .filter(caller -> caller == SparkSession.class || caller == SparkConnectPlanner.class)
                        .limit(1)
                        .anyMatch(caller -> caller == SparkConnectPlanner.class));
    }
}
