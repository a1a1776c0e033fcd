package hypercube.gateway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.hash.Hashing;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import scala.Tuple2;
import scala.runtime.AbstractPartialFunction;

/**
 * Makes the files that a scan has listed part of its identity. All sessions share Spark's cache, which knows a scan only
 * by its folder, and a result may be published there anew by a client or another gateway.
 */
final class FileListingRule extends Rule<LogicalPlan> {
    private static final String LISTING = "hypercube.listing";

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        return plan.transformUpWithSubqueries(new Marking());
    }

    private static final class Marking extends AbstractPartialFunction<LogicalPlan, LogicalPlan> {
        @Override
        public boolean isDefinedAt(LogicalPlan plan) {
            return plan instanceof LogicalRelation scan
                    && scan.catalogTable().isEmpty()
                    && scan.relation() instanceof HadoopFsRelation files
                    && files.location() instanceof InMemoryFileIndex;
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            var scan = (LogicalRelation) plan;
            var files = (HadoopFsRelation) scan.relation();
            long listing = asJava(((InMemoryFileIndex) files.location()).allFiles()).stream()
                    .map(file -> file.getPath() + " " + file.getLen() + " " + file.getModificationTime())
                    .mapToLong(file -> Hashing.sha256().hashString(file, UTF_8).asLong())
                    .sum();
            var marked = files.copy(
                    files.location(),
                    files.partitionSchema(),
                    files.dataSchema(),
                    files.bucketSpec(),
                    files.fileFormat(),
                    files.options().$plus(new Tuple2<>(LISTING, Long.toHexString(listing))),
                    files.sparkSession());
            return scan.copy(marked, scan.output(), scan.catalogTable(), scan.isStreaming(), scan.stream());
        }
    }
}
