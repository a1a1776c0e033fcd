package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.TestFactory;

/**
 * Runs the files in src/test/resources/sql. Blank lines part a file into steps, and a step is a statement with comments:
 *
 * <pre>
 * -- What the step shows. A statement without this line only prepares for later ones.
 * SELECT ...;
 * --> a | row | expected
 * --? rounds: 2          by default 1
 * --? left to Spark: 1   the number of joins, by default 0
 * --? plan: some words   that the estimate's text must hold, in any case
 * --? error: some words
 * </pre>
 */
class SqlFilesTest {
    private static final Path FILES = Path.of("src/test/resources/sql");

    @TestFactory
    Stream<DynamicTest> daily() throws IOException {
        return steps(FILES.resolve("shapes.sql"), Map.of("spark.hypercube.workers", 7));
    }

    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> asThePlannerChooses() throws IOException {
        return allSteps(Map.of());
    }

    @TestFactory
    @Tag("slow")
    Stream<DynamicTest> withEveryMeansAndTinyBuffers() throws IOException {
        return allSteps(Map.of(
                "spark.hypercube.workers", 27,
                "spark.hypercube.eager", true,
                "spark.hypercube.blockRows", 2,
                "spark.hypercube.cellMemory", 200));
    }

    private static Stream<DynamicTest> allSteps(Map<String, ?> settings) throws IOException {
        var tests = new ArrayList<DynamicTest>();
        try (var files = Files.list(FILES)) {
            for (Path file : files.sorted().toList()) steps(file, settings).forEach(tests::add);
        }
        return tests.stream();
    }

    private static Stream<DynamicTest> steps(Path file, Map<String, ?> settings) throws IOException {
        var spark = LocalSpark.session(settings);
        return Stream.of(Files.readString(file).split("\n\n")).map(text -> {
            var step = new Step(text.lines().toList());
            return dynamicTest(file.getFileName() + ": " + step.lines.get(0), () -> step.run(spark));
        });
    }

    private record Step(List<String> lines) {
        void run(SparkSession spark) {
            var sql = String.join(
                    "\n", lines.stream().filter(line -> !line.startsWith("--")).toList());
            if (!lines.get(0).startsWith("-- ")) {
                spark.sql(sql);
            } else if (after("--? error: ").isEmpty()) {
                check(Outcome.of(spark, sql));
            } else {
                var message = assertThrows(Exception.class, () -> Outcome.of(spark, sql))
                        .getMessage();
                after("--? error: ").forEach(words -> assertTrue(message.contains(words), message));
            }
        }

        private void check(Outcome outcome) {
            var plan = outcome.report().estimate().text();
            outcome.assertAnswer(new Answer(after("--> ")));
            assertEquals(number("--? rounds: ", 1), outcome.rounds(), plan);
            assertEquals(number("--? left to Spark: ", 0), outcome.fallbacks().size(), plan);
            assertTrue(outcome.keptEstimate(), outcome.report().shuffledRows() + " rows after\n" + plan);
            after("--? plan: ").forEach(words -> assertTrue(plan.toLowerCase().contains(words), plan));
        }

        private int number(String prefix, int otherwise) {
            return after(prefix).stream().mapToInt(Integer::parseInt).findAny().orElse(otherwise);
        }

        private List<String> after(String prefix) {
            return lines.stream()
                    .filter(line -> line.startsWith(prefix))
                    .map(line -> line.substring(prefix.length()))
                    .toList();
        }
    }
}
