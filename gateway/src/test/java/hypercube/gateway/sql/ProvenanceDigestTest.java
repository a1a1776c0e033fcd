package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.night.Provenance;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query's provenance must be the same in each analysis and in each process, or a resumed night would refuse its result. */
@Tag("slow")
class ProvenanceDigestTest {
    private static final Pattern EXAMPLE = Pattern.compile("> (SELECT .*?);\\n", Pattern.DOTALL);

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() {
        session = (SparkSession) SessionFactory.embedded(home);
        session.sql("CREATE TABLE pay AS SELECT id, id % 3 AS src, id % 2 AS dst, id * 1.5 AS amount, "
                + "timestamp_seconds(id) AS ts, string(id) AS memo FROM range(9)");
        session.sql("CREATE VIEW paid AS SELECT * FROM pay WHERE id > 0");
    }

    @AfterAll
    static void stop() {
        session.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM paid a JOIN paid b ON a.dst = b.src",
                "FROM pay VERSION AS OF 1",
                "SINCE VERSION 1 SELECT a.id FROM paid a JOIN pay b ON a.dst = b.src",
                "FROM rings(TABLE(pay), 'src', 'dst', 4, time => 'ts', amount => 'amount', tolerance => 0.1)",
                "FROM paths(TABLE(pay), 'src', 'dst', from => 1, max_length => 3)",
                "SELECT src + 1, sum(amount) FROM pay GROUP BY ROLLUP (src + 1, dst) HAVING max(id) > 1",
                "SELECT src, grouping(src), count(DISTINCT dst) FILTER (WHERE id > 1) FROM pay GROUP BY CUBE (src)",
                "SELECT sum(amount * 2) OVER (PARTITION BY src + 1 ORDER BY ts RANGE INTERVAL 1 DAY PRECEDING) FROM pay",
                "WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 3) FROM r",
                "WITH w AS (FROM pay) SELECT (SELECT max(id) FROM w WHERE src = p.dst) FROM w p WHERE id IN (SELECT src FROM w)",
                "SELECT * FROM pay p, LATERAL (SELECT id AS next FROM pay WHERE src = p.dst ORDER BY ts LIMIT 1)",
                "SELECT * FROM pay PIVOT (sum(amount), listagg(memo) FOR src IN (0, 1))",
                "SELECT * FROM pay UNPIVOT (account FOR side IN (src, dst))",
                "SELECT * FROM pay NATURAL JOIN paid EXCEPT ALL SELECT /*+ REPARTITION(2) */ * FROM pay",
                "SELECT count(*) FROM pay GROUP BY session_window(ts, '1 hour'), src",
                "SELECT window, count(*) FROM pay GROUP BY window(ts, '1 hour', '5 minutes')",
                "SELECT rand(), uuid(), shuffle(array(1, 2)), now() FROM pay TABLESAMPLE (50 PERCENT) ORDER BY randn()",
                "SELECT coalesce(amount, id), amount::DECIMAL(38, 2) > amount * 0.015 FROM pay WHERE ts >= '2026-01-01'",
                "VALUES (parse_json('[1]'), map(1, array(1.5)), struct(x'00', INTERVAL 1 DAY), now())"
            })
    void aQueryOfTheStoreKeepsItsProvenance(String sql) {
        Provenance first = provenanceOf(sql);
        assertTrue(first.followsFromText());
        assertEquals(first, provenanceOf(sql));
    }

    @Test
    void soDoesEveryExampleOfSparksFunctions() {
        var functions = session.sessionState().functionRegistry();
        var unsteady = new ArrayList<String>();
        int compared = 0;
        for (var name : asJava(functions.listFunction())) {
            var example = EXAMPLE.matcher(functions.lookupFunction(name).get().getExamples());
            if (example.find() && !name.funcName().contains("user") && isValid(example.group(1))) {
                Provenance first = provenanceOf(example.group(1));
                compared++;
                if (!first.followsFromText() || !first.equals(provenanceOf(example.group(1)))) {
                    unsteady.add(example.group(1));
                }
            }
        }
        assertEquals(List.of(), unsteady);
        assertTrue(compared > 400, "Only " + compared);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT src AS n FROM pay                       | SELECT dst AS n FROM pay
            SELECT a.id FROM pay a, pay b                  | SELECT b.id FROM pay a, pay b
            SELECT id AS n FROM pay                        | SELECT id AS m FROM pay
            SELECT id FROM pay                             | SELECT id FROM paid
            SELECT id FROM pay WHERE rand(1) < 0.5         | SELECT id FROM pay WHERE rand(2) < 0.5
            FROM pay TABLESAMPLE (5 PERCENT) REPEATABLE(1) | FROM pay TABLESAMPLE (5 PERCENT) REPEATABLE(2)
            VALUES (parse_json('1'))                       | VALUES (parse_json('2'))
            """)
    void dataFramesThatCanDifferHaveTheirOwn(String one, String other) {
        session.sql(one).createOrReplaceTempView("frame");
        Provenance first = provenanceOf("FROM frame");
        session.sql(one).createOrReplaceTempView("frame");
        assertEquals(first, provenanceOf("FROM frame"));
        session.sql(other).createOrReplaceTempView("frame");
        assertNotEquals(first, provenanceOf("FROM frame"));
    }

    /** Some examples need a table or a file. */
    private static boolean isValid(String sql) {
        try {
            return QueryAnalyzer.analyse(session, sql) != null;
        } catch (Exception refused) {
            return false;
        }
    }

    private static Provenance provenanceOf(String sql) {
        return ProvenanceDigest.provenanceOf(QueryAnalyzer.analyse(session, sql));
    }
}
