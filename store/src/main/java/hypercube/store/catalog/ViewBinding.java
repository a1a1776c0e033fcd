package hypercube.store.catalog;

import static scala.jdk.javaapi.CollectionConverters.asJava;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.TableName;
import hypercube.store.version.LoadVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.sql.catalyst.AliasIdentifier;
import org.apache.spark.sql.catalyst.analysis.DeduplicateRelations;
import org.apache.spark.sql.catalyst.analysis.UnresolvedRelation;
import org.apache.spark.sql.catalyst.plans.Inner$;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.runtime.AbstractPartialFunction;

/**
 * Gives one query's stored views the definitions that they have in its version. An analysed plan holds each view's query
 * in the view's place, under an alias that tells the view's name and version. Binding removes that alias, so planning a
 * part of a running query again cannot move it on.
 */
final class ViewBinding extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
    private static final String MARK = "view_of_version";

    private final Function<VersionCatalog, LoadVersion> queryVersion;

    /** A view is analysed once, so that {@link StoredSubqueries} knows its copies to be the same. */
    private final Map<String, LogicalPlan> definitions = new HashMap<>();

    ViewBinding(Function<VersionCatalog, LoadVersion> queryVersion) {
        this.queryVersion = queryVersion;
    }

    static LogicalPlan marked(LogicalPlan query, TableName view, long version) {
        return new SubqueryAlias(
                new AliasIdentifier(view.toString(), asScala(markOf(version)).toList()), query);
    }

    static boolean isView(LogicalPlan plan) {
        return plan instanceof SubqueryAlias alias
                && alias.identifier().qualifier().size() == 2
                && alias.identifier().qualifier().head().equals(MARK);
    }

    @Override
    public boolean isDefinedAt(LogicalPlan plan) {
        return isView(plan);
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        var view = (SubqueryAlias) plan;
        VersionCatalog catalog = VersionCatalog.of(SparkSession.active());
        LoadVersion version = queryVersion.apply(catalog);
        if (asJava(view.identifier().qualifier()).equals(markOf(version.number()))) {
            return view.child();
        }
        return catalog.table(version, view.alias())
                .map(found ->
                        definitions.computeIfAbsent(found.name(), name -> analyse(TableName.parse(name), version)))
                .filter(fresh -> DataType$.MODULE$.equalsIgnoreCompatibleNullability(fresh.schema(), view.schema()))
                .map(fresh -> StandIn.of(view, withNewColumnIds(fresh)))
                .orElseThrow(() -> changed(view.alias(), version));
    }

    static CodedException changed(String name, LoadVersion version) {
        return new CodedException(
                ErrorCode.TABLE_CHANGED,
                "In version %d, %s does not have the columns that this query was built on; build it again."
                        .formatted(version.number(), name));
    }

    private static List<String> markOf(long version) {
        return List.of(MARK, Long.toString(version));
    }

    /** A load may have put a table in the view's place. */
    private static LogicalPlan analyse(TableName name, LoadVersion version) {
        List<String> parts = new ArrayList<>(List.of(VersionCatalog.NAME));
        name.owner().ifPresent(parts::add);
        parts.add(name.table());
        SparkSession session = SparkSession.active();
        VersionScope scope = VersionScope.open(session.sparkContext(), version.number());
        try (scope) {
            var relation = new UnresolvedRelation(asScala(parts).toList(), CaseInsensitiveStringMap.empty(), false);
            return Dataset.ofRows(session, relation).queryExecution().analyzed();
        }
    }

    /** Spark renumbers the right side of a self-join. */
    private static LogicalPlan withNewColumnIds(LogicalPlan plan) {
        return DeduplicateRelations.apply(new Join(plan, plan, Inner$.MODULE$, Option.empty(), JoinHint.NONE()))
                .children()
                .last();
    }
}
