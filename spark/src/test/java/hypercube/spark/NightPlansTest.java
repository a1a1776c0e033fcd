package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.logical.CubeJoin;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.InnerLike;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.trees.TreeNode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Leaving a join to Spark is always correct, so no test of answers would notice it. This one plans the benchmarks'
 * queries without running them, and holds that all the inner joins of each are one block, and so one round.
 */
@Tag("slow")
class NightPlansTest {
    @Test
    void aJoinThatIsLeftToSparkIsNoticedEvenInsideABlocksInput() throws Exception {
        var spark = Tidemark.session(Map.of());
        assertFalse(isOneBlock(spark, """
                SELECT t.amount FROM transfers t
                JOIN (SELECT /*+ MERGE(d) */ a.account_id FROM accounts a JOIN devices d USING (account_id)) owner
                  ON owner.account_id = t.src"""));
    }

    @Test
    void noReferenceQueryLosesAnInnerJoin() throws Exception {
        assertEachIsOneBlock(oneOfEachForm(Tidemark.QUERIES), 13);
    }

    @ParameterizedTest(name = "{0}")
    @CsvSource({"varied.py, 762", "batch.py, 13"})
    void noQueryOfTheNightLosesAnInnerJoin(String workload, int forms, @TempDir Path night) throws Exception {
        var writing = new ProcessBuilder("python3", "../bench/" + workload, night.toString(), "2000", "1");
        assertEquals(
                0,
                writing.redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor());
        assertEachIsOneBlock(oneOfEachForm(night), forms);
    }

    /** Queries have one form if they differ only in their numbers. */
    private static Collection<String> oneOfEachForm(Path folder) throws Exception {
        var byForm = new TreeMap<String, String>();
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
                var sql = Files.readString(file);
                byForm.putIfAbsent(sql.replaceAll("\\b\\d+\\b", "?"), sql);
            }
        }
        return byForm.values();
    }

    private static void assertEachIsOneBlock(Collection<String> queries, int fewestForms) throws Exception {
        assertTrue(queries.size() >= fewestForms, "Only " + queries.size() + " forms");
        var spark = Tidemark.session(Map.of());
        assertEquals(
                List.of(),
                queries.parallelStream().filter(sql -> !isOneBlock(spark, sql)).toList());
    }

    private static boolean isOneBlock(SparkSession spark, String sql) {
        var nodes = nodesOf(spark.sql(sql).queryExecution().optimizedPlan()).toList();
        return nodes.stream().filter(CubeJoin.class::isInstance).count() == 1
                && nodes.stream().noneMatch(node -> node instanceof Join join && join.joinType() instanceof InnerLike);
    }

    /** The inner children are subqueries, and the inputs of a block. */
    private static Stream<TreeNode<?>> nodesOf(TreeNode<?> node) {
        var children = new ArrayList<TreeNode<?>>(CollectionConverters.asJava(node.children()));
        children.addAll(CollectionConverters.asJava(node.innerChildren()));
        return Stream.concat(Stream.of(node), children.stream().flatMap(NightPlansTest::nodesOf));
    }
}
