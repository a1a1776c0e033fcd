package hypercube.gateway.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import hypercube.gateway.internals.SparkInternals;
import java.util.HashSet;
import java.util.Map;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.datasources.HadoopFsRelation;
import org.apache.spark.sql.execution.datasources.InMemoryFileIndex;
import org.apache.spark.sql.execution.datasources.LogicalRelation;
import scala.PartialFunction;
import scala.Tuple2;
import scala.runtime.AbstractPartialFunction;

/**
 * Makes the files that a scan has listed part of its identity. All sessions share Spark's cache, which knows a scan only
 * by its folder, and a result may be published there anew by a client or another gateway.
 *
 * <p>After a write or a refresh, Spark lists the folder again for its cache, but not for a view that the cache serves. So
 * a part of a plan takes the newer listing's mark if it is then found in the cache.
 */
final class FileListingRule extends Rule<LogicalPlan> {
    private static final String LISTING = "hypercube.listing";

    /** For each listing that Spark's cache has replaced, the one that took its place. */
    private static final Map<String, String> SUCCESSORS = CacheBuilder.newBuilder()
            .maximumSize(100_000)
            .<String, String>build()
            .asMap();

    private final SparkSession session;

    FileListingRule(SparkSession session) {
        this.session = session;
    }

    @Override
    public LogicalPlan apply(LogicalPlan plan) {
        LogicalPlan marked = marking(plan, FileListingRule::ownListing);
        return SUCCESSORS.isEmpty()
                        || marking(marked, FileListingRule::latestListing).fastEquals(marked)
                ? marked
                : marked.transformDownWithSubqueries(atEveryNode(this::followingCache));
    }

    private LogicalPlan followingCache(LogicalPlan part) {
        LogicalPlan latest = marking(part, FileListingRule::latestListing);
        return !SparkInternals.isCached(session, part) && SparkInternals.isCached(session, latest) ? latest : part;
    }

    private static String ownListing(HadoopFsRelation files) {
        var index = (InMemoryFileIndex) files.location();
        var roots = asJava(index.rootPaths()).stream().map(Path::toString);
        var found = asJava(index.allFiles()).stream()
                .map(file -> file.getPath() + " " + file.getLen() + " " + file.getModificationTime());
        String listing = Long.toHexString(Stream.concat(roots, found)
                .mapToLong(name -> Hashing.sha256().hashString(name, UTF_8).asLong())
                .sum());
        // Spark rebuilds a cache entry from its marked plan, after it has listed the folder again.
        var former = files.options().get(LISTING);
        if (former.isDefined() && !former.get().equals(listing)) {
            SUCCESSORS.put(former.get(), listing);
        }
        return listing;
    }

    /** A folder may return to an earlier listing. */
    private static String latestListing(HadoopFsRelation files) {
        String listing = files.options().get(LISTING).get();
        var seen = new HashSet<String>();
        for (String next = listing; next != null && seen.add(next); next = SUCCESSORS.get(next)) {
            listing = next;
        }
        return listing;
    }

    private static LogicalPlan marking(LogicalPlan plan, Function<HadoopFsRelation, String> listing) {
        return plan.transformUpWithSubqueries(atEveryNode(node -> {
            if (!(node instanceof LogicalRelation scan
                    && scan.catalogTable().isEmpty()
                    && scan.relation() instanceof HadoopFsRelation files
                    && files.location() instanceof InMemoryFileIndex)) {
                return node;
            }
            var marked = files.copy(
                    files.location(),
                    files.partitionSchema(),
                    files.dataSchema(),
                    files.bucketSpec(),
                    files.fileFormat(),
                    files.options().$plus(new Tuple2<>(LISTING, listing.apply(files))),
                    files.sparkSession());
            return scan.copy(marked, scan.output(), scan.catalogTable(), scan.isStreaming(), scan.stream());
        }));
    }

    private static PartialFunction<LogicalPlan, LogicalPlan> atEveryNode(UnaryOperator<LogicalPlan> change) {
        return new AbstractPartialFunction<>() {
            @Override
            public boolean isDefinedAt(LogicalPlan node) {
                return true;
            }

            @Override
            public LogicalPlan apply(LogicalPlan node) {
                return change.apply(node);
            }
        };
    }
}
