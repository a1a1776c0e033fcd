package hypercube.gateway.access;

import hypercube.gateway.GatewaySetting;
import java.util.List;
import java.util.Set;

/** The settings that an analyst may read or change. A session also holds the cluster's secrets, so reading counts. */
public final class SessionSettingsGuard {
    /** A batch's deadline, in milliseconds since the epoch. The scheduler works towards it. */
    public static final String DEADLINE = "spark.hypercube.deadline";

    /** The name of the pin that the session made without naming it. It goes with the settings to another gateway. */
    public static final String PIN = "spark.hypercube.pin";

    /** Followed by a name, this is the value of that parameter. */
    public static final String PARAMETER = "spark.hypercube.param.";

    private static final Set<String> CHANGEABLE = Set.of(
            DEADLINE,
            PIN,
            GatewaySetting.QUERY_TIMEOUT.key(),
            "spark.hypercube.version",
            "spark.hypercube.resultFormat",
            "spark.hypercube.workers",
            "spark.hypercube.skew",
            "spark.hypercube.prune",
            "spark.hypercube.fold",
            "spark.hypercube.bands",
            "spark.hypercube.reduce",
            "spark.hypercube.share",
            "spark.sql.ansi.enabled",
            "spark.sql.caseSensitive",
            "spark.sql.session.timeZone",
            "spark.sql.timestampType",
            "spark.sql.repl.eagerEval.enabled",
            "spark.sql.repl.eagerEval.maxNumRows",
            "spark.sql.repl.eagerEval.truncate",
            "spark.sql.execution.arrow.pyspark.enabled",
            "spark.sql.execution.pandas.structHandlingMode");

    /** Spark's own joins have no estimate, so turning ours off would turn the limit on rows off with it. */
    private static final String ENGINE = "spark.hypercube.enabled";

    /** What the stock clients look up as they work. */
    private static final List<String> READABLE_PREFIXES = List.of(
            "spark.sql.execution.",
            "spark.sql.pyspark.",
            "spark.sql.session.",
            "spark.sql.legacy.",
            "spark.sql.connect.",
            "spark.sql.stackTracesInDataFrameContext",
            "spark.python.sql.",
            "spark.connect.session.");

    private SessionSettingsGuard() {}

    public static boolean isChangeable(String key) {
        return CHANGEABLE.contains(key) || key.startsWith(PARAMETER);
    }

    public static boolean maySet(String key, String value) {
        return isChangeable(key) || key.equals(ENGINE) && value.equals("true");
    }

    public static void checkRead(User user, String key) {
        if (!isChangeable(key)
                && !key.equals(ENGINE)
                && READABLE_PREFIXES.stream().noneMatch(key::startsWith)) {
            throw user.forbidden("read the setting " + key);
        }
    }

    public static void checkSet(User user, String key, String value) {
        if (!maySet(key, value)) {
            throw user.forbidden("change the setting " + key);
        }
    }

    public static void checkUnset(User user, String key) {
        checkSet(user, key, "true");
    }
}
