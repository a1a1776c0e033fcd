package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds the reference queries' plans against text files: the cells, the shares, the rows and the order of the loops.
 * A change to the planner then shows in a diff. With {@code -Dregenerate}, the files are written instead.
 */
@Tag("slow")
class GoldenPlansTest {
    private static final Path PLANS = Path.of("src/test/resources/plans");
    private static final int[] WORKERS = {64, 2000};

    /** A given memory and one split for each table, so that the plans depend on neither this computer's heap nor its cores. */
    private static final Map<String, Object> SETTINGS =
            Map.of("spark.hypercube.cellMemory", 1L << 30, "spark.sql.leafNodeDefaultParallelism", 1);

    @ParameterizedTest(name = "{0}")
    @MethodSource("hypercube.spark.Tidemark#queryNames")
    void thePlanIsAsRecorded(String name) throws IOException {
        var file = PLANS.resolve(name + ".txt");
        var spark = Tidemark.session(SETTINGS);
        var plans = new StringBuilder();
        for (int workers : WORKERS) {
            spark.conf().set("spark.hypercube.workers", workers);
            var plan = Hypercube.explain(spark.sql(Tidemark.query(name))).text();
            plans.append(plan.replaceAll("(?m)^  - Heavy value .*\n", ""));
        }
        if (Boolean.getBoolean("regenerate")) Files.writeString(file, plans);
        assertEquals(
                Files.readString(file), plans.toString(), "CONTRIBUTING.md says how to record an intended change.");
    }
}
