package hypercube.gateway.access;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.gateway.result.KeptResult;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.ScriptTransformation;
import org.apache.spark.sql.execution.datasources.FileIndex;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.execution.datasources.v2.FileTable;
import scala.runtime.BoxedUnit;

/**
 * Refuses an analyst's plan that runs a program or reads a path that is not theirs, however the plan was made. It
 * stands behind {@link StatementGuard} and {@link RequestGuard}, which see only what the client sent.
 *
 * @param reader whose results of named nights the plan may read
 */
public record AnalysedPlanGuard(User analyst, String reader, ResultPathGuard pathGuard) {
    public void check(LogicalPlan analysed) {
        analysed.foreachWithSubqueries(operator -> {
            checkOperator(operator);
            return BoxedUnit.UNIT;
        });
    }

    private void checkOperator(LogicalPlan operator) {
        if (operator instanceof ScriptTransformation) {
            throw analyst.forbidden("run a program with TRANSFORM");
        } else if (operator instanceof LogicalRelation source
                && source.catalogTable().isEmpty()) {
            if (!(source.relation() instanceof HadoopFsRelation files)) {
                throw analyst.forbidden("read a source that is neither a table nor one of their results");
            }
            checkFiles(files.location());
        } else if (operator instanceof DataSourceV2Relation source && source.table() instanceof FileTable files) {
            checkFiles(files.fileIndex());
        }
    }

    private void checkFiles(FileIndex files) {
        String home = pathGuard.home(analyst) + Path.SEPARATOR;
        boolean isOwn = files instanceof KeptResult kept
                ? kept.reader().equals(reader)
                : asJava(files.rootPaths()).stream()
                        .allMatch(root -> root.toString().startsWith(home));
        if (!isOwn) {
            throw analyst.forbidden("read files other than their own results");
        }
    }
}
