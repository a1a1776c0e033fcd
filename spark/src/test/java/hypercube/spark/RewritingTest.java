package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryEstimate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * What folding, bands and pruning save does not depend on how a query is written. A file in rewritings/ is named for a
 * reference query, and holds other spellings of it.
 */
@Tag("slow")
class RewritingTest {
    private static final Path FILES = Path.of("src/test/resources/rewritings");
    private static final Map<String, Integer> SETTINGS = Map.of("spark.hypercube.workers", 250);

    static Stream<Arguments> rewritings() throws IOException {
        var cases = Stream.<Arguments>builder();
        for (String name : Tidemark.queryNames()) {
            var file = FILES.resolve(name + ".sql");
            if (!Files.exists(file)) continue;
            for (String sql : Files.readString(file).split(";\\s*")) {
                cases.add(Arguments.of(name, sql.lines().findFirst().orElseThrow(), Tidemark.loosened(sql)));
            }
        }
        return cases.build();
    }

    @ParameterizedTest(name = "{0} {1}")
    @MethodSource("rewritings")
    void shipsNoMoreThanTheOriginal(String name, String intent, String sql) throws Exception {
        var spark = Tidemark.session(SETTINGS);
        QueryEstimate original = Hypercube.explain(spark.sql(Tidemark.query(name)));
        var outcome = Outcome.of(spark, sql)
                .assertAnswer(Tidemark.duckDbAnswer(Tidemark.query(name)))
                .assertOneRound();
        long rows = outcome.report().shuffledRows();
        var plans = original.text() + "became\n" + outcome.report().estimate().text();
        assertTrue(rows <= 1.25 * original.rows(), plans);
        assertTrue(rows <= 0.6 * outcome.figure("textbook_rows"), plans);
    }
}
