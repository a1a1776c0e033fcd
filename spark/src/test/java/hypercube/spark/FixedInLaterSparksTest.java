package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.spark.fixes.LimitWindowPartitions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.columnar.InMemoryRelation;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong answers that Spark 4.2 or 4.3 mends. Once stock Spark is right about one, our fix for it can go. */
@Tag("slow")
class FixedInLaterSparksTest {
    /** The hint keeps Spark from computing the answers while it plans. */
    private static final String ROWS = """
            SELECT /*+ COALESCE(1) */ *, 'a' COLLATE UTF8_LCASE AS small, 'A' COLLATE UTF8_LCASE AS capital
            FROM VALUES (1, 0D, array(1, 5), map('a', 1, 'b', 2), 'x'), (2, -0.0D, array(3, 2), map('b', 2, 'a', 1), NULL)
            AS t(id, zero, pair, tags, note)""";

    private final SparkSession fixed = LocalSpark.session(Map.of("spark.sql.planChangeValidation", true));
    private final SparkSession stock = LocalSpark.stockSession(fixed);

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            2;        SELECT count(*) FROM (SELECT id AS ID FROM t) NATURAL JOIN t
            3;        WITH u AS (SELECT id + 1 AS Id FROM t) SELECT (SELECT count(*) FROM u NATURAL FULL JOIN t NATURAL LEFT JOIN u v)
            2;        SELECT count(*) FROM t WHERE small = capital AND ascii(small) = 97
            4;        SELECT count(*) FROM t a, t b WHERE a.small = b.capital AND ascii(a.small) = 97
            2;        SELECT count(*) FROM t a, t b, t c WHERE a.small = b.capital AND b.id = c.id AND c.id = a.id AND ascii(a.small) = 97
            2;        SELECT count(*) FROM t a, t b WHERE a.zero = b.zero AND string(a.zero) = '0.0'
            1;        SELECT count(*) FROM t WHERE zero = 0 AND string(zero) = '-0.0'
            0;        SELECT count(*) FROM t WHERE zero NOT IN (SELECT nullif(zero, 1) FROM t WHERE id = 1)
            [4, 5];   SELECT zip_with(pair, array(3), (l, r) -> if(l > r, filter(sequence(1, 5), y -> y > l), filter(sequence(1, 5), y -> y > r)))[0] FROM t WHERE id = 1
            [NULL];   SELECT aggregate(pair, array(1), (all, x) -> array(nullif(x, 5))) FROM t WHERE id = 1
            [NULL];   SELECT reduce(pair, struct(1 AS x), (all, x) -> struct(nullif(x, 5) AS x)) FROM t WHERE id = 1
            1;        SELECT count(DISTINCT tags) FROM t
            1 | 2;    SELECT count(DISTINCT array(tags)), count(DISTINCT id) FROM t
            [NaN];    SELECT collect_set(sqrt(-id)) FROM t
            [NaN];    SELECT collect_set(sqrt(-id)) OVER () FROM t LIMIT 1
            [[0.0]];  SELECT collect_set(array(zero)) FROM t
            0.0;      SELECT mode(x) FROM VALUES 0D, 0D, -0.0D, -0.0D, 1D, 1D, 1D AS v(x)
            1,x;      SELECT array_join(array(string(id), NULL), ',', note) FROM t WHERE id = 1
            [2, 3];   SELECT slice(array(1, 2, 3), 2, 2147483647)
            [2, 3];   VALUES (slice(array(1, 2, 3), 2, 2147483647))
            aX;       VALUES (overlay('abc' PLACING 'X' FROM 2 FOR 2147483647))
            0;        SELECT count(try_parse_json(chr(34) || chr(92) || 'uD835' || chr(34))) FROM t
            aX;       SELECT overlay('abc' PLACING 'X' FROM id FOR 2147483647) FROM t WHERE id = 2
            abcX;     SELECT overlay('abc' PLACING 'X' FROM 2147483646 + id) FROM t WHERE id = 1
            0.0;      SELECT var_pop(1e200 + id) FROM t
            0.0 | 0.0; SELECT covar_pop(1e200 + id, 1e200), regr_sxx(id, 1e200 + id) FROM t
            0xa9c312; SELECT reverse(unhex(id || '2C3A9')) FROM t WHERE id = 1
            -21.4164; SELECT round(asinh(-1e9 * id), 4) FROM t WHERE id = 1
            Xx😀n | X*; SELECT mask('𝐀a😀' || id), mask('A😀', 'X', 'x', 'n', '*') FROM t WHERE id = 1
            1;        SELECT count(from_json(to_json(struct(id, note)), 'id INT, note INT, _corrupt_record STRING')._corrupt_record) FROM t
            """)
    void mendsWhatStockSparkAnswersWrongly(String row, String query) {
        assertEquals(List.of(row), rows(fixed, query));
        assertNotEquals(List.of(row), rows(stock, query));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            INVALID_ARRAY_INDEX;       SELECT array(id, id)[5] FROM t
            INVALID_INLINE_TABLE;      VALUES (floor(1e30)), (1)
            Half of a surrogate pair;  SELECT to_json(parse_json(chr(34) || chr(92) || 'uDC00' || chr(34))) FROM t
            No timestamp lies;         SELECT unix_micros(timestamp_seconds(1e18 * id)) FROM t
            CAST_OVERFLOW;             SELECT ceil(1e30 * id) FROM t
            CAST_OVERFLOW;             SELECT floor(sqrt(-id)) FROM t
            UTF8_BINARY or UTF8_LCASE; SELECT approx_top_k(note COLLATE UNICODE_CI) FROM t GROUP BY id
            """)
    void failsWhereStockSparkMakesUpAValue(String message, String query) {
        assertFails(message, query);
        assertEquals(2, rows(stock, query).size());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT id, note FROM (SELECT id FROM t) NATURAL JOIN t NATURAL JOIN (SELECT 1 AS unshared)
            SELECT floor(id / -3), ceil(id / 3), ceil(nullif(id, 1) / 3), count(*) FROM t GROUP BY ALL
            VALUES (array(1, 2)[0], floor(2.5D), mask('aB'), nvl(1, 2)), (-1, 1 + 1, array_join(array('a'), ',', NULL), NULL)
            SELECT to_json(parse_json(translate('|/uD835/uDC00 //uD835|', '|/', chr(34) || chr(92)))) FROM t
            SELECT capital = small, count(*) FROM t GROUP BY small = capital
            SELECT transform(pair, a -> filter(pair, b -> b > a)) FROM t GROUP BY transform(pair, x -> filter(pair, y -> y > x))
            SELECT element_at(pair, -id), slice(pair, 1, id), array_insert(pair, -id, 0), array(id, 7)[1], mask(note, NULL) FROM t
            SELECT aggregate(pair, 0, (sum, x) -> sum + x), reduce(pair, array(0), (all, x) -> all || array(x)) FROM t
            SELECT listagg(DISTINCT note) WITHIN GROUP (ORDER BY note), mode() WITHIN GROUP (ORDER BY id / 2 DESC) FROM t
            """)
    void leavesRightAnswersAndTheirNamesAlone(String query) {
        assertEquals(rows(stock, query), rows(fixed, query));
        assertEquals(
                List.of(stock.sql(query).columns()), List.of(fixed.sql(query).columns()));
    }

    /** Stock Spark cannot be asked: it reads and writes outside the array, which ends the JVM. */
    @Test
    void theLowestIntIsOutsideEveryArray() {
        assertEquals(List.of("NULL"), rows(fixed, "SELECT try_element_at(pair, -2147483647 - id) FROM t WHERE id = 1"));
        assertFails("COLLECTION_SIZE_LIMIT_EXCEEDED", "SELECT array_insert(pair, -2147483648, 1) FROM t");
    }

    @Test
    void aSubqueryKeepsTheRecordsThatAreMalformedOnlyForAnother(@TempDir Path folder) throws IOException {
        var file = Files.writeString(folder.resolve("pairs.csv"), "1,10\n2,bad\n3,30\n");
        for (var session : List.of(fixed, stock)) {
            var reader = session.read().schema("a INT, b INT").option("mode", "DROPMALFORMED");
            reader.csv(file.toString()).createOrReplaceTempView("pairs");
        }
        var query = "SELECT (SELECT sum(a) FROM pairs), (SELECT sum(b) FROM pairs)";
        assertEquals(List.of("6 | 40"), rows(fixed, query));
        assertEquals(List.of("4 | 40"), rows(stock, query));
    }

    @Test
    void everyWindowIsCheckedAgainstWhatSparkCanCount() {
        var query = fixed.sql("SELECT count(*) OVER () FROM range(2)");
        assertEquals(List.of("2", "2"), Answer.of(query).rows());
        var plan = query.queryExecution().executedPlan().toString();
        assertTrue(plan.contains("WindowSizeCheck " + Integer.MAX_VALUE), plan);
    }

    @Test
    void aWindowFailsIfOneOfItsPartitionsIsTooLarge() {
        assertEquals(100, rowsOfWindowWithRoomForTen("PARTITION BY id % 10"));
        for (var window : List.of("", "PARTITION BY least(id, 80)")) {
            var failure = assertThrows(Exception.class, () -> rowsOfWindowWithRoomForTen(window));
            assertTrue(failure.getMessage().contains("more than 10 rows"), failure::toString);
        }
    }

    private long rowsOfWindowWithRoomForTen(String window) {
        stock.conf().set("spark.sql.adaptive.enabled", false);
        var query = stock.sql("SELECT count(*) OVER (%s) FROM range(0, 100, 1, 1)".formatted(window));
        return new LimitWindowPartitions(10)
                .apply(query.queryExecution().executedPlan())
                .execute()
                .count();
    }

    @Test
    void aCacheKeepsItsRowsWhenAnEmptyPartitionIsFilledTwice() {
        assertEquals(5, joinWithMiscountedCache(fixed));
        assertEquals(0, joinWithMiscountedCache(stock));
    }

    private static long joinWithMiscountedCache(SparkSession session) {
        var cached = session.range(0, 10, 1, 2).where("id >= 5").cache();
        try {
            var relation = (InMemoryRelation) cached.queryExecution().withCachedData();
            var batches = relation.cacheBuilder().cachedColumnBuffers().toJavaRDD();
            batches.collectPartitions(new int[] {0});
            SparkEnv.get().blockManager().removeRdd(batches.id());
            batches.collectPartitions(new int[] {0});
            return cached.join(session.range(10), "id", "left_semi").count();
        } finally {
            cached.unpersist(true);
        }
    }

    private void assertFails(String message, String query) {
        var failure = assertThrows(Exception.class, () -> rows(fixed, query));
        assertTrue(failure.getMessage().contains(message), failure::toString);
    }

    private static List<String> rows(SparkSession session, String query) {
        session.sql(ROWS).createOrReplaceTempView("t");
        return Answer.of(session.sql(query)).sorted().rows();
    }
}
