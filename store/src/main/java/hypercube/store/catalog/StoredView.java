package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.TableName;
import hypercube.store.table.TableTraits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.catalyst.FunctionIdentifier;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.analysis.AnalysisContext;
import org.apache.spark.sql.catalyst.analysis.Analyzer;
import org.apache.spark.sql.catalyst.catalog.CatalogStorageFormat;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.CatalogTableType;
import org.apache.spark.sql.catalyst.parser.ParseException;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ReplaceData;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.rules.UnknownRuleId$;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SessionState;
import org.apache.spark.sql.types.StructType;
import scala.Option;
import scala.PartialFunction;
import scala.collection.immutable.List$;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.CollectionConverters;
import scala.runtime.AbstractPartialFunction;

/**
 * A view, analysed for the query that names it. Spark resolves no views of a catalog such as ours, so the catalog gives
 * this as a table, and {@link #expansion} puts the plan in its place.
 *
 * @param plan fails if the view no longer fits its tables, which must not keep it from being listed
 */
record StoredView(String name, Map<String, String> properties, StructType schema, Supplier<LogicalPlan> plan)
        implements Table {
    private static final int MOST_NESTED = 32;

    /** The views and functions that this thread is within. */
    private static final ThreadLocal<Deque<TableName>> OPEN = ThreadLocal.withInitial(ArrayDeque::new);

    static StoredView of(TableName name, TableTraits traits, long version) {
        Map<String, String> properties =
                Map.of("hypercube.view", traits.view(), "hypercube.shared", Boolean.toString(traits.shared()));
        try {
            LogicalPlan plan = ViewBinding.marked(analyse(name, traits.view()), name, traits.view(), version);
            return new StoredView(name.toString(), properties, plan.schema(), () -> plan);
        } catch (Exception failure) { // Spark throws checked exceptions undeclared.
            String reason;
            if (failure instanceof AnalysisException mistake) {
                reason = mistake.getSimpleMessage();
            } else if (failure instanceof CodedException coded
                    && coded.code().exitCode() == ErrorCode.BAD_SQL.exitCode()) {
                reason = coded.reason();
            } else {
                throw failure;
            }
            return new StoredView(name.toString(), properties, new StructType(), () -> {
                throw new CodedException(ErrorCode.BAD_SQL, "The view %s cannot be read: %s".formatted(name, reason));
            });
        }
    }

    /** The view or function whose text this thread is analysing. */
    static Optional<TableName> enclosing() {
        return Optional.ofNullable(OPEN.get().peek());
    }

    static LogicalPlan analyse(TableName name, String query) {
        try {
            LogicalPlan parsed =
                    SparkSession.active().sessionState().sqlParser().parseQuery(query);
            return analyse(TableTraits.Kind.VIEW, name, query, parsed);
        } catch (ParseException malformed) {
            throw ExceptionUtils.asRuntimeException(malformed);
        }
    }

    /** As for Spark's own permanent views, the session's temporary views, functions and variables are out of sight. */
    static LogicalPlan analyse(TableTraits.Kind kind, TableName name, String query, LogicalPlan parsed) {
        if (OPEN.get().contains(name) || OPEN.get().size() == MOST_NESTED) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "The %s %s reads itself, or lies under %d others.".formatted(kind, name, MOST_NESTED));
        }
        var state = SparkSession.active().sessionState();
        Analyzer analyzer = state.analyzer();
        OPEN.get().push(name);
        try {
            return AnalysisContext.withNewAnalysisContext(
                    () -> AnalysisContext.withAnalysisContext(description(name), () -> {
                        admitTableFunctions(query, state);
                        LogicalPlan analysed =
                                analyzer.org$apache$spark$sql$catalyst$analysis$Analyzer$$executeSameContext(parsed);
                        analyzer.checkAnalysis(analysed);
                        return analysed;
                    }));
        } finally {
            OPEN.get().pop();
        }
    }

    /** A DataFrame's temporary view has Spark look these tables up again, outside the stored view. */
    static LogicalPlan inReadersNames(LogicalPlan plan) {
        if (plan instanceof DataSourceV2Relation relation && relation.table() instanceof SnapshotTable table) {
            var catalog = (VersionCatalog) relation.catalog().get();
            var name = catalog.identifierOf(
                    TableName.parse(table.name()), relation.identifier().get());
            return relation.copy(
                    table,
                    relation.output(),
                    relation.catalog(),
                    Option.apply(name),
                    relation.options(),
                    relation.timeTravelSpec());
        }
        return plan.mapChildren(StoredView::inReadersNames);
    }

    static Rule<LogicalPlan> expansion() {
        return new Expansion();
    }

    @Override
    @SuppressWarnings("deprecation")
    public StructType schema() {
        return schema;
    }

    @Override
    public Set<TableCapability> capabilities() {
        return Set.of();
    }

    /** Spark takes an extension's table functions for temporary ones, and admits those only as they are spelled. */
    private static void admitTableFunctions(String query, SessionState state) {
        for (String word : query.split("\\W+")) {
            var name = new FunctionIdentifier(word);
            if (state.tableFunctionRegistry().lookupFunction(name).exists(info -> "built-in".equals(info.getSource()))
                    && !state.functionRegistry().functionExists(name)) {
                AnalysisContext.get().referredTempFunctionNames().add(word);
            }
        }
    }

    /** Spark reads only where the view's names are looked up. */
    private static CatalogTable description(TableName name) {
        var namespace =
                CollectionConverters.asScala(List.of(TableNames.DEFAULT)).toSeq();
        return CatalogTable.apply(
                TableIdentifier.apply(name.table()),
                CatalogTableType.VIEW(),
                CatalogStorageFormat.empty(),
                new StructType(),
                Option.empty(),
                List$.MODULE$.empty(),
                Option.empty(),
                "",
                0,
                0,
                "",
                CatalogTable.catalogAndNamespaceToProps(VersionCatalog.NAME, namespace),
                Option.empty(),
                Option.empty(),
                Option.empty(),
                Option.empty(),
                List$.MODULE$.empty(),
                false,
                true,
                Map$.MODULE$.empty(),
                Option.empty());
    }

    private static final class Expansion extends Rule<LogicalPlan> {
        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            PartialFunction<LogicalPlan, LogicalPlan> expansion = new AbstractPartialFunction<>() {
                @Override
                public boolean isDefinedAt(LogicalPlan operator) {
                    return operator instanceof DataSourceV2Relation relation && relation.table() instanceof StoredView;
                }

                @Override
                public LogicalPlan apply(LogicalPlan relation) {
                    var view = (StoredView) ((DataSourceV2Relation) relation).table();
                    return StandIn.of(relation, inReadersNames(view.plan.get()));
                }
            };
            // Spark has by now copied a MERGE's source into a subquery, which it will not analyse again.
            return plan instanceof ReplaceData
                    ? plan.resolveOperatorsUpWithSubqueriesAndPruning(any -> true, UnknownRuleId$.MODULE$, expansion)
                    : plan.resolveOperatorsUp(expansion);
        }
    }
}
