package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.fixes.KeepUnchangedMatchesOnce;
import hypercube.spark.logical.SinceMarks;
import hypercube.spark.logical.TableSnapshot;
import hypercube.store.TableDraft;
import hypercube.store.version.LoadVersion;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.SparkSessionExtensionsProvider;
import org.apache.spark.sql.catalyst.expressions.MetadataAttribute;
import org.apache.spark.sql.catalyst.optimizer.ReplaceExpressions;
import org.apache.spark.sql.catalyst.optimizer.SpecialDatetimeValues;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Transpose;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.execution.command.ResetCommand;
import org.apache.spark.sql.execution.command.SetCommand;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import scala.runtime.AbstractPartialFunction;
import scala.runtime.BoxedUnit;

/**
 * Binds all tables of a query to one version, but for those with a VERSION AS OF, just before it is optimised. Spark looks tables up one at a time, and a
 * DataFrame or a view of one remembers them for as long as it lives, so an analysed plan can mix any number of versions.
 */
public final class OneVersionExtension implements SparkSessionExtensionsProvider {
    /** Marks a relation as bound, so that planning a part of a running query again cannot move it on. */
    private static final String BOUND = TableSnapshot.Bound();

    @Override
    public BoxedUnit apply(SparkSessionExtensions extensions) {
        extensions.injectHintResolutionRule(TransposeSource::recorder);
        extensions.injectHintResolutionRule(session -> PivotSource.recorder());
        extensions.injectResolutionRule(session -> StoredView.expansion());
        extensions.injectHintResolutionRule(session -> new HiddenColumnRules.RefuseAssignments());
        extensions.injectHintResolutionRule(session -> new RecordAssignedColumns());
        extensions.injectResolutionRule(session -> new HiddenColumnRules.RewriteAtOnce());
        extensions.injectPostHocResolutionRule(session -> new FileSearchRule());
        extensions.injectPostHocResolutionRule(session ->
                new KeepUnchangedMatchesOnce(plan -> VersionCatalog.draft().isPresent()));
        extensions.injectPostHocResolutionRule(session -> new RefreshViewsForSince());
        extensions.injectPlanNormalizationRule(session -> new BindToOneVersion(session.sparkContext()));
        return BoxedUnit.UNIT;
    }

    private static final class BindToOneVersion extends Rule<LogicalPlan> {
        private final SparkContext spark;

        BindToOneVersion(SparkContext spark) {
            this.spark = spark;
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (choosesVersion(plan)) {
                VersionScope.unsettle(spark);
            }
            var tables = new Binding();
            LogicalPlan current = plan.transformDownWithSubqueries(new ViewBinding(plan, tables::versionIn));
            VersionCatalog.draft().ifPresent(draft -> describe(current, draft));
            return StoredSubqueries.in(current.transformUpWithSubqueries(tables));
        }

        /** The scan of the files that are rewritten has a table of Spark's own, and so does not count as a read. */
        private static void describe(LogicalPlan plan, TableDraft draft) {
            if (plan.containsPattern(TreePattern.PLAN_EXPRESSION())) {
                draft.markJoin();
            }
            LogicalPlan expanded = ReplaceExpressions.apply(plan);
            if (!expanded.deterministic()
                    || expanded.containsPattern(TreePattern.CURRENT_LIKE())
                    || plan.containsPattern(TreePattern.VARIABLE_REFERENCE())
                    || !SpecialDatetimeValues.apply(expanded).fastEquals(expanded)) {
                draft.markUnrepeatable();
            }
            plan.foreachWithSubqueries(operator -> {
                if (operator instanceof DataSourceV2Relation relation
                        && (relation.table() instanceof SnapshotTable || relation.table() instanceof DraftTable)) {
                    draft.reads(relation.table().name());
                }
                return BoxedUnit.UNIT;
            });
        }

        private static boolean choosesVersion(LogicalPlan plan) {
            return plan instanceof SetCommand set
                            && set.kv()
                                    .exists(pair -> pair._1().equals(VersionCatalog.VERSION)
                                            && pair._2().isDefined())
                    || plan instanceof ResetCommand reset && reset.config().forall(VersionCatalog.VERSION::equals);
        }
    }

    private static final class Binding extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
        private LoadVersion chosen;

        LoadVersion versionIn(VersionCatalog catalog) {
            if (chosen == null) {
                chosen = catalog.versionForQuery();
            }
            return chosen;
        }

        @Override
        public boolean isDefinedAt(LogicalPlan plan) {
            return TransposeSource.of(plan).isPresent()
                    || PivotSource.of(plan).isPresent()
                    || plan instanceof DataSourceV2Relation relation
                            && relation.table() instanceof SnapshotTable
                            && !relation.options().containsKey(BOUND);
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            Optional<PivotSource> pivot = PivotSource.of(plan);
            VersionCatalog catalog = pivot.map(source -> source.search().catalog())
                    .or(() -> TransposeSource.catalogOf(plan))
                    .orElseThrow();
            LoadVersion version = versionIn(catalog);
            if (pivot.isPresent()) {
                return pivot.get().check(plan, version.number());
            }
            if (plan instanceof Transpose transposed) {
                return TransposeSource.of(plan).orElseThrow().bind(transposed, version.number());
            }
            DataSourceV2Relation relation = (DataSourceV2Relation) plan;
            SnapshotTable analysed = (SnapshotTable) relation.table();
            LoadVersion read = relation.timeTravelSpec().isEmpty()
                    ? version
                    : catalog.versionAsOf(relation.timeTravelSpec().get());
            SnapshotTable bound = catalog.table(read, analysed.name())
                    .filter(table -> table.schema().equals(ownColumns(relation)))
                    .orElseThrow(() -> ViewBinding.changed(analysed.name(), read));
            if (SinceMarks.isOutdated(relation, bound)) {
                throw new CodedException(
                        ErrorCode.TABLE_CHANGED,
                        "The table %s was replaced or updated after this query for new tuples was built on it; build it again."
                                .formatted(bound.name()));
            }
            return relation.copy(
                    bound,
                    relation.output(),
                    relation.catalog(),
                    relation.identifier(),
                    new CaseInsensitiveStringMap(Map.of(BOUND, Long.toString(read.number()))),
                    relation.timeTravelSpec());
        }

        private static StructType ownColumns(DataSourceV2Relation relation) {
            return new StructType(Arrays.stream(relation.schema().fields())
                    .filter(field -> !MetadataAttribute.isValid(field.metadata()))
                    .toArray(StructField[]::new));
        }
    }
}
