package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A batch's shuffles have two partitions for each shard, unless that is far too many for the survivors. */
@Tag("slow")
class ShuffleSizesTest {
    private static final Pattern PARTITIONS = Pattern.compile("Exchange hashpartitioning\\(.*?, (\\d+)\\)");

    @ParameterizedTest
    @CsvSource({"3, 6", "300, 256"})
    void groupsAboveAGrid(int shards, int partitions) {
        SparkSession spark = LocalSpark.session(Map.of());
        spark.conf().set("spark.hypercube.shards", shards);
        spark.conf().set("spark.hypercube.slices", 1);
        spark.conf().unset("spark.sql.shuffle.partitions");
        Snapshots.hold(spark.sql("SELECT id AS src, id + 1 AS dst, id % 5 AS kind FROM range(20000)"), 2)
                .createOrReplaceTempView("hops");
        String query =
                "SELECT a.kind, b.kind, count(*) FROM hops a JOIN hops b ON a.dst = b.src JOIN hops c ON b.dst = c.src"
                        + " WHERE a.src < 500 GROUP BY 1, 2";
        Hypercube.expect(spark.sql(query));
        var frame = spark.sql(query);
        assertEquals(
                List.of(100L, 100L, 100L, 100L, 100L),
                frame.collectAsList().stream().map(row -> row.getLong(2)).toList());
        String plan = frame.queryExecution().executedPlan().toString();
        var counts = PARTITIONS.matcher(plan).results().map(match -> Integer.valueOf(match.group(1)));
        assertEquals(List.of(partitions), counts.distinct().toList(), plan);
    }
}
