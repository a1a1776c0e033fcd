package hypercube.gateway.internals;

import org.apache.spark.sql.classic.SparkSession;

/** Tells a parser which of Spark's two ways a statement has come by. */
public final class ParserCaller {
    /** A site's own Spark may lack the class. */
    private static final String PLANNER = "org.apache.spark.sql.connect.planner.SparkConnectPlanner";

    private ParserCaller() {}

    /** True for a relation that this release of Connect plans, and false for a statement that is given to a session. */
    public static boolean isConnectPlanner(String release) {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.map(StackWalker.StackFrame::getDeclaringClass)
                        .filter(caller ->
                                caller == SparkSession.class || caller.getName().equals(PLANNER))
                        .limit(1)
                        .anyMatch(caller -> caller != SparkSession.class
                                && releaseOf(caller).startsWith(release)));
    }

    private static String releaseOf(Class<?> caller) {
        return String.valueOf(caller.getPackage().getImplementationVersion());
    }
}
