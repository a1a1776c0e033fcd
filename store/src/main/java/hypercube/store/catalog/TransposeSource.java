package hypercube.store.catalog;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.analysis.UnresolvedTranspose;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Transpose;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.jdk.javaapi.OptionConverters;
import scala.runtime.BoxedUnit;

/**
 * What a transpose of the store's tables was computed from. Spark computes one while it analyses the plan and keeps
 * only the values, so a query of another version has to compute it again.
 */
record TransposeSource(UnresolvedTranspose request, VersionCatalog catalog, long version) {
    private static final TreeNodeTag<TransposeSource> TAG = new TreeNodeTag<>("hypercube.transposeSource");

    /** Tags each transpose before it is computed. Spark hands the tag on to the values. */
    static Rule<LogicalPlan> recorder(SparkSession session) {
        return new Recorder(session);
    }

    static Optional<TransposeSource> of(LogicalPlan plan) {
        return plan instanceof Transpose ? OptionConverters.toJava(plan.getTagValue(TAG)) : Optional.empty();
    }

    /** Empty unless the operator is one of the store's tables or views, or a transpose of them. */
    static Optional<VersionCatalog> catalogOf(LogicalPlan operator) {
        if (ViewBinding.isView(operator)) {
            return Optional.of(VersionCatalog.of(SparkSession.active()));
        }
        return operator instanceof DataSourceV2Relation relation && relation.table() instanceof SnapshotTable
                ? Optional.of((VersionCatalog) relation.catalog().get())
                : of(operator).map(TransposeSource::catalog);
    }

    /** Empty unless the plan reads the store. */
    static Optional<VersionCatalog> catalogBelow(LogicalPlan plan) {
        List<VersionCatalog> catalogs = new ArrayList<>();
        plan.foreachWithSubqueries(operator -> {
            catalogOf(operator).ifPresent(catalogs::add);
            return BoxedUnit.UNIT;
        });
        return catalogs.stream().findFirst();
    }

    /** The same columns, with the values of the version that the running query has settled on. */
    LogicalPlan bind(Transpose values, long wanted) {
        if (wanted == version) {
            return values;
        }
        LogicalPlan again = SparkSession.active()
                .sessionState()
                .analyzer()
                .execute(request.copy(request.indices(), request.child()));
        if (!(again instanceof Transpose fresh) || !fresh.schema().equals(values.schema())) {
            throw new CodedException(
                    ErrorCode.TABLE_CHANGED,
                    "In version %d, a transpose does not have the columns that this query was built on; build it again."
                            .formatted(wanted));
        }
        var bound = new Transpose(values.output(), fresh.data());
        bound.setTagValue(TAG, new TransposeSource(request, catalog, wanted));
        return bound;
    }

    private static final class Recorder extends Rule<LogicalPlan> {
        private final SparkSession session;

        Recorder(SparkSession session) {
            this.session = session;
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            if (plan.containsPattern(TreePattern.UNRESOLVED_TRANSPOSE())) {
                plan.foreachWithSubqueries(operator -> {
                    if (operator instanceof UnresolvedTranspose request) {
                        tag(request);
                    }
                    return BoxedUnit.UNIT;
                });
            }
            return plan;
        }

        private void tag(UnresolvedTranspose request) {
            LogicalPlan input = session.sessionState().analyzer().execute(request.child());
            Optional<VersionCatalog> below = catalogBelow(input);
            request.unsetTagValue(TAG);
            if (input.resolved() && below.isPresent()) {
                VersionCatalog catalog = below.get();
                long version = catalog.versionForQuery().number();
                request.setTagValue(TAG, new TransposeSource(request.copy(request.indices(), input), catalog, version));
            }
        }
    }
}
