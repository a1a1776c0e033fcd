package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.concurrent.atomic.AtomicLong;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Range;
import org.apache.spark.sql.catalyst.plans.logical.Subquery;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.runtime.AbstractPartialFunction;

@Tag("slow")
class OtherExtensionsTest {
    private static final long UNPINNED = 1000;

    /** As Delta Lake's rule does, it gives a query's scans one version of a table, which is {@code range(1000)} and grows. */
    private static final class PinOneVersion extends Rule<LogicalPlan> {
        private final AtomicLong latest;

        PinOneVersion(AtomicLong latest) {
            this.latest = latest;
        }

        @Override
        public String ruleName() {
            return "example.PinOneVersion";
        }

        @Override
        public LogicalPlan apply(LogicalPlan plan) {
            long end = latest.incrementAndGet();
            return plan instanceof Subquery
                    ? plan
                    : plan.transformUpWithSubqueries(new AbstractPartialFunction<LogicalPlan, LogicalPlan>() {
                        @Override
                        public boolean isDefinedAt(LogicalPlan node) {
                            return node instanceof Range scan && scan.end() == UNPINNED;
                        }

                        @Override
                        public LogicalPlan apply(LogicalPlan node) {
                            var scan = (Range) node;
                            return scan.copy(0, end, 1, scan.numSlices(), scan.output(), false);
                        }
                    });
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anotherExtensionSeesAllScansOfAQueryAtOnce(boolean isNamedFirst) {
        var spark = session(isNamedFirst);
        String joined = "SELECT count(*) FROM range(1000) a JOIN range(9999) b ON a.id = b.id";
        var beside = spark.sql(joined + " UNION ALL SELECT count(*) FROM range(1000)");
        var counts = beside.collectAsList();
        assertEquals(counts.get(0), counts.get(1));
        String plan = beside.queryExecution().optimizedPlan().toString();
        assertTrue(plan.contains("CubeJoin") || plan.contains("BroadcastJoins"), plan);

        var nested = spark.sql("SELECT count(*), (%s) FROM range(1000)".formatted(joined))
                .first();
        assertEquals(nested.getLong(0), nested.getLong(1));
    }

    private static SparkSession session(boolean otherIsNamedFirst) {
        var latest = new AtomicLong(UNPINNED);
        var extensions = new SparkSessionExtensions();
        if (!otherIsNamedFirst) new HypercubeExtension().apply(extensions);
        extensions.injectPreCBORule(session -> new PinOneVersion(latest));
        if (otherIsNamedFirst) new HypercubeExtension().apply(extensions);
        return LocalSpark.sessionWith(extensions, LocalSpark.session());
    }
}
