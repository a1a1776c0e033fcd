package hypercube.spark.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.LocalSpark;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.planner.QueryReducer$;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.jdk.javaapi.CollectionConverters;

@Tag("slow")
class AlternativeSeeksTest {
    /** Whatever walks a condition recurses, so a chain of thousands would overflow the stack. */
    @Test
    void aLongListGivesShallowConditions() {
        var spark = (SparkSession) LocalSpark.session();
        Snapshots.define(spark, "t", "SELECT id AS src, id * 7 % 1000 AS dst FROM range(1000)");
        var join = spark.sql("SELECT * FROM t a JOIN t b ON a.dst = b.src");
        var copies = LayoutDesigner.copies(
                        spark,
                        QueryReducer$.MODULE$.graphsOf(
                                spark, join.queryExecution().optimizedPlan()))
                .head();
        var list = IntStream.range(0, 200).mapToObj(account -> "src = %1$dL OR dst = %1$dL".formatted(account));
        var filter = (Filter) spark.table("t")
                .where(list.collect(Collectors.joining(" OR ")))
                .queryExecution()
                .analyzed();

        var seeks = CollectionConverters.asJava(
                AlternativeSeeks.of(copies.table(), filter.output(), filter.condition(), copies));
        assertEquals(2, seeks.size());
        seeks.forEach(seek -> assertTrue(depthOf(seek) < 20, depthOf(seek) + " levels"));
    }

    private static int depthOf(Expression expression) {
        var children = CollectionConverters.asJava(expression.children());
        return 1
                + children.stream()
                        .mapToInt(AlternativeSeeksTest::depthOf)
                        .max()
                        .orElse(0);
    }
}
