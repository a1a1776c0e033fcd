package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.error.CodedException;
import hypercube.gateway.Json;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.ViewHelper$;

/** The settings that a night's query takes from its session though the command did not give them, in words that are the same in every process. */
final class QuerySettings {
    /** Delta Lake notes its last commit in this setting, which changes no answer. */
    private static final String LAST_COMMIT = "spark.databricks.delta.lastCommitVersionInSession";

    private final SparkSession session;
    private final Map<String, String> ofEveryQuery = new HashMap<>();

    QuerySettings(SparkSession session) {
        this.session = session;
        addNamespace();
        if (isGuest()) {
            ofEveryQuery.putAll(asJava(
                    ViewHelper$.MODULE$.sqlConfigsToProps(session.sessionState().conf(), "setting ")));
            ofEveryQuery.remove("setting " + LAST_COMMIT);
        }
    }

    Map<String, String> usedBy(String sql) {
        var used = new HashMap<>(ofEveryQuery);
        TextVariables.Text pasted = withVariables(sql);
        String text = pasted.sql();
        if (isGuest() || pasted.readsProcess()) {
            used.put("text", text);
        }
        if (isGuest()) {
            asJava(SessionParameters.of(session, text)).forEach((name, value) -> used.put(":" + name, value.sql()));
        }
        return used;
    }

    /** A site's driver is started with its job's settings and parameters, which are therefore not the session's own. */
    private boolean isGuest() {
        return GuestDriver.serves(session);
    }

    private void addNamespace() {
        var catalogs = session.sessionState().catalogManager();
        var current = session.withActive(catalogs::currentCatalog);
        String[] namespace = session.withActive(catalogs::currentNamespace);
        if (!current.name().equals(session.conf().get("spark.sql.defaultCatalog"))
                || !Arrays.equals(namespace, current.defaultNamespace())) {
            ofEveryQuery.put("namespace", Json.write(List.of(current.name(), List.of(namespace))));
        }
    }

    private TextVariables.Text withVariables(String sql) {
        try {
            return new TextVariables(session).textOf(sql);
        } catch (CodedException refusal) {
            // The query fails for this reason when it is parsed.
            return new TextVariables.Text(sql, false);
        }
    }
}
