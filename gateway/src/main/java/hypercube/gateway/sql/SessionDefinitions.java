package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Suppliers;
import hypercube.core.error.CodedException;
import hypercube.gateway.Json;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.foreign.ForeignTables;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.catalog.SQLFunction;
import org.apache.spark.sql.catalyst.catalog.TemporaryViewRelation;
import org.apache.spark.sql.catalyst.expressions.ExpressionInfo;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.command.ViewHelper$;

/** Tells what the names in a night's query stand for in its session, in words that are the same in every process. */
final class SessionDefinitions {
    private static final Pattern COMPUTED_NAME = Pattern.compile("(?i)\\bIDENTIFIER\\s*+\\(");
    private static final String LAST_COMMIT = "spark.databricks.delta.lastCommitVersionInSession";

    private record Definition(Pattern name, Supplier<String> text) {}

    private final SparkSession session;
    private final Map<String, Definition> temporary = new HashMap<>();
    private final Map<String, String> ofEveryQuery = new HashMap<>();

    SessionDefinitions(SparkSession session) {
        this.session = session;
        var catalog = session.sessionState().catalog();
        for (String name : asJava(catalog.getTempViewNames())) {
            var view = catalog.getRawTempView(name).get();
            define("view", name, () -> textOf(view));
        }
        for (String name : asJava(catalog.globalTempViewManager().listViewNames("*"))) {
            asJava(catalog.getRawGlobalTempView(name).toList())
                    .forEach(view -> define("global view", name, () -> textOf(view)));
        }
        for (var variable : SparkInternals.variables(session)) {
            define("variable", variable.identifier().name(), variable.currentValue()::sql);
        }
        for (var name : asJava(catalog.listTemporaryFunctions())) {
            ExpressionInfo function = catalog.lookupFunctionInfo(name);
            if (SQLFunction.isSQLFunction(function.getClassName())) {
                define("function", name.funcName(), () -> textOf(function));
            }
        }
        addNamespace();
        if (isGuest()) {
            ofEveryQuery.putAll(asJava(
                    ViewHelper$.MODULE$.sqlConfigsToProps(session.sessionState().conf(), "setting ")));
        }
    }

    /** It may have too much, since a word that spells a name is taken for that name. */
    SortedMap<String, String> usedBy(String sql) {
        var used = withFirstCommit("session", ofEveryQuery);
        TextVariables.Text pasted = withVariables(sql);
        String text = pasted.sql();
        if (isGuest() || pasted.readsProcess()) {
            used.put("text", text);
        }
        if (isGuest()) {
            asJava(SessionParameters.of(session, text)).forEach((name, value) -> used.put(":" + name, value.sql()));
        }
        addNamedIn(text, used);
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

    private void define(String kind, String name, Supplier<String> text) {
        var word = Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(name.replace("`", "``")) + "(?!\\w)");
        temporary.put(kind + " " + name, new Definition(word, Suppliers.memoize(text::get)));
    }

    private void addNamedIn(String text, Map<String, String> used) {
        boolean mayNameAny = COMPUTED_NAME.matcher(text).find();
        temporary.forEach((key, definition) -> {
            if (!used.containsKey(key)
                    && (mayNameAny || definition.name().matcher(text).find())) {
                used.put(key, definition.text().get());
                addNamedIn(definition.text().get(), used);
            }
        });
    }

    private TextVariables.Text withVariables(String sql) {
        try {
            return new TextVariables(session).textOf(sql);
        } catch (CodedException refusal) {
            // The query fails for this reason when it is parsed.
            return new TextVariables.Text(sql, false);
        }
    }

    /** A DataFrame that cannot be described, such as one over an RDD, equals only itself. */
    private String textOf(TemporaryViewRelation view) {
        if (view.plan().isDefined()) {
            return PlanDigest.ofDefinition(view.plan().get())
                    .map(digest -> textOf(
                            digest, PlanDigest.ofRequest(view.plan().get()).orElseThrow()))
                    .orElseGet(() -> session.sparkContext().applicationId() + System.identityHashCode(view));
        }
        var table = view.tableMeta();
        return table.viewText().get() + "\n" + table.schema().sql()
                + withFirstCommit("view " + table.qualifiedName(), asJava(table.properties()));
    }

    /**
     * Gives each request one text for the whole night, and no two the same. Published results are signed with the definition's
     * digest, which misses a Delta table's version and changes with a wildcard's matches. So the first request to have such a
     * digest keeps it.
     */
    private String textOf(String definition, String request) {
        if (request.equals(definition)) {
            return definition;
        }
        String owner = ForeignTables.firstValue(session, "Request of " + definition, request);
        return ForeignTables.firstValue(session, "Text of " + request, owner.equals(request) ? definition : request);
    }

    /** Delta Lake notes its last commit in a setting. That changes no answer, so a night keeps the value that it first saw. */
    private SortedMap<String, String> withFirstCommit(String owner, Map<String, String> settings) {
        var kept = new TreeMap<>(settings);
        kept.replaceAll((key, value) ->
                key.endsWith(LAST_COMMIT) ? ForeignTables.firstValue(session, key + " of " + owner, value) : value);
        return kept;
    }

    private String textOf(ExpressionInfo function) {
        var fields = new TreeMap<String, String>();
        Json.read(function.getUsage(), ObjectNode.class)
                .properties()
                .forEach(field -> fields.put(field.getKey(), field.getValue().asText()));
        fields.remove("sqlFunction.createTime");
        return withFirstCommit("function " + function.getName(), fields).toString();
    }
}
