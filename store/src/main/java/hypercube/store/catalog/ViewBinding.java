package hypercube.store.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Stream;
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
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataType$;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.Option;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Gives one query's stored views the definitions that they have in its version. An analysed plan holds each view's query
 * in the view's place, under an alias that tells the view's name and version. Binding removes that alias, so planning a
 * part of a running query again cannot move it on.
 *
 * <p>{@code since} rewrites a view's query during analysis, and no new analysis of the name can stand in for the result.
 * So such a query is kept while its definition lasts, and refused after that.
 */
final class ViewBinding extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
    private static final String MARK = "view_of_version";

    /** The key in the metadata of each column of versions that {@code since} tests. */
    static final String ASKED_SINCE = "hypercube.since";

    private final LogicalPlan query;
    private final Function<VersionCatalog, LoadVersion> queryVersion;

    /** A view is analysed once, so that {@link StoredSubqueries} knows its copies to be the same. */
    private final Map<String, LogicalPlan> definitions = new HashMap<>();

    ViewBinding(LogicalPlan query, Function<VersionCatalog, LoadVersion> queryVersion) {
        this.query = query;
        this.queryVersion = queryVersion;
    }

    static LogicalPlan marked(LogicalPlan query, TableName view, String text, long version) {
        // The same text reads another table once its owner has one of that name.
        String definition =
                text + tablesIn(query).map(read -> read.table().name()).toList();
        UUID digest = UUID.nameUUIDFromBytes(definition.getBytes(UTF_8));
        List<String> mark = List.of(MARK, Long.toString(version), digest.toString());
        return new SubqueryAlias(
                new AliasIdentifier(view.toString(), asScala(mark).toList()), query);
    }

    static boolean isView(LogicalPlan plan) {
        return plan instanceof SubqueryAlias alias
                && alias.identifier().qualifier().size() == 3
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
        if (isOf(view, version)) {
            return view.child();
        }
        return definitionOf(view, catalog, version)
                .map(fresh -> following(view, fresh))
                .orElseThrow(() -> changed(view.alias(), version));
    }

    /** For use during analysis. The view keeps a mark, and is bound later like any other. */
    static LogicalPlan refreshed(LogicalPlan plan) {
        var view = (SubqueryAlias) plan;
        VersionCatalog catalog = VersionCatalog.of(SparkSession.active());
        LoadVersion version = catalog.version().orElseThrow();
        if (isOf(view, version) || asksSince(view)) {
            return view;
        }
        return new ViewBinding(view, any -> version)
                .definitionOf(view, catalog, version)
                .map(fresh -> StandIn.of(view, withNewColumnIds(fresh)))
                .orElse(view);
    }

    private static boolean isOf(SubqueryAlias view, LoadVersion version) {
        return view.identifier().qualifier().apply(1).equals(Long.toString(version.number()));
    }

    /** Empty if the view is gone, or has other columns. */
    private Optional<LogicalPlan> definitionOf(SubqueryAlias view, VersionCatalog catalog, LoadVersion version) {
        return catalog.table(version, view.alias())
                .map(found ->
                        definitions.computeIfAbsent(found.name(), name -> analyse(TableName.parse(name), version)))
                .filter(fresh -> DataType$.MODULE$.equalsIgnoreCompatibleNullability(fresh.schema(), view.schema()));
    }

    static CodedException changed(String name, LoadVersion version) {
        return new CodedException(
                ErrorCode.TABLE_CHANGED,
                "In version %d, %s does not have the columns that this query was built on; build it again."
                        .formatted(version.number(), name));
    }

    private LogicalPlan following(SubqueryAlias view, LogicalPlan fresh) {
        boolean isRewritten = asksSince(view);
        if (isRewritten && fresh.exists(step -> hasDefinitionOf(view, step))) {
            return view.child();
        }
        // There is no branch for the new rows of a view that had no table.
        if (isRewritten || !readsTables(view) && readsTables(fresh) && asksSince(query)) {
            throw new CodedException(
                    ErrorCode.TABLE_CHANGED,
                    "The view %s was replaced after this query for new tuples was built on it; build it again."
                            .formatted(view.alias()));
        }
        return StandIn.of(view, withNewColumnIds(fresh));
    }

    private static boolean hasDefinitionOf(SubqueryAlias view, LogicalPlan plan) {
        return plan instanceof SubqueryAlias other
                && isView(other)
                && other.alias().equals(view.alias())
                && digestOf(other).equals(digestOf(view));
    }

    private static String digestOf(SubqueryAlias view) {
        return view.identifier().qualifier().last();
    }

    private static boolean asksSince(LogicalPlan plan) {
        return tablesIn(plan)
                .flatMap(read -> asJava(read.output()).stream())
                .anyMatch(column -> column.metadata().contains(ASKED_SINCE));
    }

    private static boolean readsTables(LogicalPlan plan) {
        return tablesIn(plan).findAny().isPresent();
    }

    private static Stream<DataSourceV2Relation> tablesIn(LogicalPlan plan) {
        Stream.Builder<DataSourceV2Relation> tables = Stream.builder();
        plan.foreachWithSubqueries(step -> {
            if (step instanceof DataSourceV2Relation read) {
                tables.add(read);
            }
            return BoxedUnit.UNIT;
        });
        return tables.build();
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
