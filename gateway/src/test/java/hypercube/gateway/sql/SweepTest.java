package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sweep gives what a run for each of its rows gives. */
@Tag("slow")
class SweepTest {
    private static final String VALUES = "VALUES (10, 2), (10, 3), (70, 2), (70, 2), (999, 3), (NULL, 2) AS p(low, n)";

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.sql("""
                CREATE TABLE pay AS SELECT id, pmod(hash(id), 9) AS src, pmod(hash(id, 1), 9) AS dst,
                    nullif(pmod(hash(id, 2), 100), 50) AS amount, TIMESTAMP_NTZ '2026-01-01' + id * INTERVAL 10 MINUTE AS ts FROM range(80)""");
        session.sql("CREATE FUNCTION is_large(amount INT, smallest INT) RETURN amount >= smallest");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            true  | SELECT id, amount * :n AS more FROM pay WHERE amount BETWEEN :low AND :low + 20 AND src <> :n
            true  | SELECT count(*) AS c, max(id) AS last FROM pay WHERE amount > :low AND :n = src
            true  | SELECT src, sum(amount) AS s FROM pay WHERE is_large(amount, :low) GROUP BY src HAVING count(*) >= :n
            true  | SELECT a.id, b.dst FROM pay a JOIN pay b ON b.src = a.dst AND b.ts > a.ts AND b.ts <= a.ts + :n * INTERVAL 1 HOUR WHERE a.amount - :low > 5
            true  | WITH big AS (SELECT * FROM pay WHERE amount > :low) SELECT count(*) AS c FROM big a JOIN big b ON b.src = a.dst
            true  | SELECT DISTINCT src FROM pay WHERE amount > :low OR dst = :n
            true  | SELECT id FROM pay WHERE amount > :low ORDER BY amount, id LIMIT 3
            true  | SELECT id, rank() OVER (PARTITION BY src ORDER BY id) AS r FROM pay WHERE amount > :low
            true  | SELECT max(id) AS last FROM pay
            false | SELECT id FROM pay WHERE amount < :low ORDER BY id LIMIT :n
            false | SELECT count_if(amount > :low) AS c FROM pay WHERE src > :n
            false | SELECT id FROM pay a WHERE EXISTS (SELECT 1 FROM pay b WHERE b.src = a.id AND b.amount > :low)
            false | SELECT count(*) AS c FROM rings(TABLE(pay), 'src', 'dst', :n) WHERE hops[0].amount > :low
            false | SELECT account FROM reach(TABLE(pay), 'src', 'dst', from => :n, max_length => 1) WHERE account * 10 > :low
            """)
    void givesEachRowsOwnAnswer(boolean isOneCopy, String query) {
        var swept = assertSameAsEachRow(query);
        assertEquals(isOneCopy, !(swept.queryExecution().analyzed() instanceof Union));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT a.id, b.id AS other FROM pay a LEFT JOIN pay b ON b.src = a.id AND b.amount > :low WHERE a.id < 12
            SELECT a.id, b.c FROM pay a LEFT JOIN (SELECT src, count(*) AS c FROM pay WHERE amount > :low GROUP BY src) b ON b.src = a.id
            SELECT a.id, b.id AS other FROM pay a FULL JOIN (SELECT * FROM pay WHERE amount > :low) b ON b.id = a.id + 70
            SELECT a.id, b.id AS other FROM pay a FULL JOIN pay b ON b.id = a.id + 70 AND a.src = :n
            WITH t AS (SELECT * FROM pay WHERE amount > :low) SELECT id FROM pay WHERE id < 9 AND id NOT IN (SELECT id FROM t)
            WITH t AS (SELECT * FROM pay WHERE amount > :low) SELECT (SELECT count(*) FROM t) AS c
            SELECT id FROM pay WHERE amount > :low AND rand() < 2
            SELECT src FROM pay WHERE amount > :low EXCEPT SELECT dst FROM pay WHERE src = :n
            SELECT count(*) AS c FROM pay WHERE amount > :low UNION ALL SELECT count(*) FROM pay WHERE src = :n
            SELECT count(*) + 1 AS c FROM pay WHERE amount > :low HAVING count(*) < 30
            SELECT max(c) AS most FROM (SELECT count(*) AS c FROM pay WHERE amount > :low)
            SELECT id, c FROM pay, (SELECT count(*) AS c FROM pay WHERE amount > :low) WHERE id < 2
            SELECT src, count(*) AS c FROM pay WHERE amount > :low GROUP BY ROLLUP(src)
            SELECT id FROM pay WHERE amount > :low AND src NOT IN (SELECT dst FROM pay WHERE id < 3)
            SELECT id, e FROM pay LATERAL VIEW explode(sequence(1, :n)) AS e WHERE amount > :low
            SINCE VERSION 0 SELECT a.id FROM pay a JOIN pay b ON b.src = a.dst WHERE a.amount > :low AND b.id < :n
            """)
    void alsoWhereRowsMayBeMissing(String query) {
        assertSameAsEachRow(query);
    }

    @Test
    void aComparisonAlsoFiltersByItsLoosestValue() {
        String plan = session.sql("SWEEP (%s) SELECT id FROM pay WHERE amount > :low".formatted(VALUES))
                .queryExecution()
                .analyzed()
                .toString();
        assertTrue(plan.matches("(?s).*amount#\\d+ > least\\(10, 70, 999, null\\).*"), plan);
    }

    @Test
    void aValueIsNeverTakenForSql() {
        var rows = session.sql(
                        "SWEEP (VALUES (') --', 1), ('\\'', 2) AS p(word, n)) SELECT :word || :other AS both FROM range(:n)",
                        Map.<String, Object>of("other", "!"))
                .collectAsList();
        assertEquals(
                List.of("[',2,'!]", "[',2,'!]", "[) --,1,) --!]"),
                rows.stream().map(Row::toString).sorted().toList());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SWEEP (VALUES (1), (2) AS p(n)) SELECT n FROM pay WHERE id = :n | UNRESOLVED_COLUMN
            SWEEP (VALUES (1), (2) AS p(id)) SELECT id FROM pay             | also a parameter's name
            SWEEP (VALUES (1), (2) AS p(n)) SELECT :m AS m                  | UNBOUND_SQL_PARAMETER
            SWEEP (VALUES (1), (2) AS p(n)) DROP TABLE pay                  | needs one query
            SWEEP (SELECT id FROM pay) SELECT 1 AS a                        | as constants
            SWEEP (VALUES (1, 2) AS p(n, N)) SELECT 1 AS a                  | twice
            SWEEP (VALUES (1) AS p(n) SELECT 1                              | never closed
            """)
    void explainsAMistake(String sql, String words) {
        String message = CodedFailure.of(
                        assertThrows(Exception.class, () -> session.sql(sql).collect()))
                .message();
        assertTrue(message.contains(words), message);
    }

    private static Dataset<Row> assertSameAsEachRow(String query) {
        List<String> expected = new ArrayList<>();
        Map<String, List<Row>> answers = new HashMap<>();
        for (Row values : session.sql(VALUES).collectAsList()) {
            String sql = query.replace(":low", "CAST(%s AS INT)".formatted(values.get(0)))
                    .replace(":n", values.get(1).toString());
            answers.computeIfAbsent(sql, own -> session.sql(own).collectAsList())
                    .forEach(row -> expected.add(values.mkString(" ") + " " + row.mkString(" ")));
        }
        assertFalse(expected.isEmpty());
        var swept = session.sql(new SweepClause(VALUES, query).text());
        assertEquals(List.of("low", "n"), List.of(swept.columns()).subList(0, 2));
        assertEquals(
                expected.stream().sorted().toList(),
                swept.collectAsList().stream()
                        .map(row -> row.mkString(" "))
                        .sorted()
                        .toList());
        return swept;
    }
}
