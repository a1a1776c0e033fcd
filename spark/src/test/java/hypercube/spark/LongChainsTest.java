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

    private static long pairsWhere(String condition) {
        return spark.sql("SELECT count(*) FROM t a JOIN t b ON a.next = b.id WHERE " + condition)
                .first()
                .getLong(0);
    }
}
