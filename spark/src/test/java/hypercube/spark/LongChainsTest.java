package hypercube.spark;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fuzz.Snapshots;
import java.util.Collections;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Programs write conditions of thousands of terms, and Spark recurses for each. */
@Tag("slow")
class LongChainsTest {
    private static SparkSession spark;

    @BeforeAll
    static void define() {
        spark = LocalSpark.session();
        Snapshots.define(spark, "t", "SELECT id, id + 1 AS next FROM range(4000)");
    }

    @Test
    void aLongSum() {
        assertEquals(3998, pairsWhere(String.join(" + ", Collections.nCopies(1000, "a.id")) + " > b.id"));
    }

    @Test
    void aLongConjunction() {
        assertEquals(
                1499,
                pairsWhere(IntStream.range(0, 2500)
                        .mapToObj("a.id <> %d"::formatted)
                        .collect(joining(" AND "))));
    }

    /** The optimiser takes cubic time in the terms that it sees. */
    @Test
    void theTermsOfALongConjunctionAreBundledAndStillPushedDown() {
        String terms = IntStream.range(0, 500).mapToObj("a.id <> %d"::formatted).collect(joining(" AND "));
        var query = LocalSpark.mendedSession(spark)
                .sql("SELECT * FROM range(900) a JOIN range(900) b ON a.id = b.id + 1 AND %s AND b.id < 800"
                        .formatted(terms));

        String plan = query.queryExecution().optimizedPlan().toString();
        assertTrue(plan.contains("Filter opaque("), "the terms are not one filter below the join");
        assertEquals(301, query.count());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t a JOIN t b ON a.s = b.s WHERE %s AND a.s <> 'n/a' AND CAST(a.s AS INT) = 12",
                "t a JOIN t b ON a.z = b.z WHERE a.z <> 0 AND %s AND b.id > 5 AND 12 / a.z > 4",
                "t a JOIN t b ON a.id = b.id WHERE %s AND 12 / (a.id - 4) > 1",
                "(SELECT *, row_number() OVER (PARTITION BY z ORDER BY id) FROM t) a WHERE %s AND z <> 0 AND 12 / z = 4"
            })
    void aGuardAmongThemStillGuards(String from) {
        var mended = LocalSpark.mendedSession(spark);
        mended.sql("SELECT id, id % 4 AS z, if(id % 5 = 0, 'n/a', string(id)) AS s FROM range(1500)")
                .localCheckpoint()
                .createOrReplaceTempView("t");
        var ids = IntStream.range(0, 401)
                .mapToObj(at -> String.valueOf(3 * at + 1))
                .toList();
        String listed = "a.id NOT IN (%s)".formatted(String.join(", ", ids));
        String chained = ids.stream().map("a.id <> %s"::formatted).collect(joining(" AND "));

        assertEquals(
                mended.sql("SELECT 1 FROM " + from.formatted(listed)).count(),
                mended.sql("SELECT 1 FROM " + from.formatted(chained)).count());
    }

    @Test
    void aLongConjunctionOverSeveralTables() {
        assertEquals(
                2749,
                pairsWhere(IntStream.range(0, 1250)
                        .mapToObj("a.id <> %d AND b.id <> %<d"::formatted)
                        .collect(joining(" AND "))));
    }

    private static long pairsWhere(String condition) {
        return spark.sql("SELECT count(*) FROM t a JOIN t b ON a.next = b.id WHERE " + condition)
                .first()
                .getLong(0);
    }
}
