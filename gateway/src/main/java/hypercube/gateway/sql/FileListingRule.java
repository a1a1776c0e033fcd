package hypercube.gateway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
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

    /**
     * The listings that Spark's cache has replaced, after a write or a refresh. A view that has one of them was served by
     * that cache, and follows it by listing its folder again.
     */
    private static final Set<String> OUTDATED = Collections.newSetFromMap(CacheBuilder.newBuilder()
            .maximumSize(100_000)
            .<String, Boolean>build()
            .asMap());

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
            var index = (InMemoryFileIndex) files.location();
            String listing = listingOf(index);
            // Spark rebuilds a cache entry from its marked plan, after it has listed the folder again.
            var former = files.options().get(LISTING);
            if (former.isDefined() && !former.get().equals(listing)) {
                OUTDATED.add(former.get());
            } else if (OUTDATED.contains(listing) && stillExists(index)) {
                index.refresh();
                listing = listingOf(index);
            }
            var marked = files.copy(
                    files.location(),
                    files.partitionSchema(),
                    files.dataSchema(),
                    files.bucketSpec(),
                    files.fileFormat(),
                    files.options().$plus(new Tuple2<>(LISTING, listing)),
                    files.sparkSession());
            return scan.copy(marked, scan.output(), scan.catalogTable(), scan.isStreaming(), scan.stream());
        }
    }

    private static String listingOf(InMemoryFileIndex index) {
        var roots = asJava(index.rootPaths()).stream().map(Path::toString);
        var files = asJava(index.allFiles()).stream()
                .map(file -> file.getPath() + " " + file.getLen() + " " + file.getModificationTime());
        return Long.toHexString(Stream.concat(roots, files)
                .mapToLong(name -> Hashing.sha256().hashString(name, UTF_8).asLong())
                .sum());
    }

    /** Spark would list a folder that has gone as an empty one. With the old listing the scan fails, as it should. */
    private static boolean stillExists(InMemoryFileIndex index) {
        try {
            for (Path root : asJava(index.rootPaths())) {
                if (!root.getFileSystem(index.hadoopConf()).exists(root)) {
                    return false;
                }
            }
            return true;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
