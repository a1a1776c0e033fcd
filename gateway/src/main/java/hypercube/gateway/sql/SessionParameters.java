package hypercube.gateway.sql;

import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.spark.fixes.PastedParameter;
import java.util.HashMap;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.classic.SparkSession;
import scala.collection.immutable.Map;
import scala.jdk.javaapi.CollectionConverters;

/** The values of {@code --param}: settings of the session, which bind a statement that brings no parameters of its own. */
final class SessionParameters {
    private static final Pattern SETS = Pattern.compile("(?i)\\s*+(RE)?SET\\s++(?!VAR)");

    private SessionParameters() {}

    /** Each is text, which SQL converts where it meets another type. */
    static Map<String, Expression> of(SparkSession session, String sql) {
        var values = new HashMap<String, Expression>();
        if (sql.indexOf(':') >= 0 && !SETS.matcher(sql).lookingAt()) {
            CollectionConverters.asJava(session.sessionState().conf().getAllConfs())
                    .forEach((key, value) -> {
                        if (key.startsWith(SessionSettingsGuard.PARAMETER)) {
                            values.put(
                                    key.substring(SessionSettingsGuard.PARAMETER.length()),
                                    PastedParameter.untyped(value));
                        }
                    });
        }
        return Map.from(CollectionConverters.asScala(values));
    }
}
