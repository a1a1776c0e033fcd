package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A condition that tells equal keys apart takes no rows out of their group. */
@Tag("slow")
class EqualKeysTest {
    private static final String ROWS = """
            SELECT id, element_at(array('ANN', 'Ann', 'ann'), int(id) + 1) AS name, (id - 1) * 0D AS zero FROM range(3)""";

    private static final String VIEW = "SELECT id, name COLLATE UTF8_LCASE AS holder, zero FROM stored";

    private static List<SparkSession> sessions;

    @BeforeAll
    static void layOut() {
        var reduced = LocalSpark.session(GroupsInPlaceTest.SETTINGS);
        Snapshots.hold(reduced.sql(ROWS), 1).createOrReplaceTempView("stored");
        Hypercube.expect(reduced.sql("SELECT * FROM stored a JOIN stored b ON a.name = b.name"));
        var mended = LocalSpark.mendedSession(reduced);
        mended.sql(ROWS).createOrReplaceTempView("stored");
        sessions = List.of(mended, reduced);
        sessions.forEach(session -> session.sql(VIEW).createOrReplaceTempView("t"));
    }

    /** Any spelling may stand for a group, so the conditions on groups keep two of the three and ask only for whole groups. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            3; SELECT n FROM (SELECT *, count(*) OVER (PARTITION BY holder) AS n FROM t) WHERE holder COLLATE UTF8_BINARY = 'Ann'
            3; SELECT n FROM (SELECT *, row_number() OVER (PARTITION BY holder ORDER BY id) AS n FROM t) WHERE ascii(holder) = 97
            3; SELECT n FROM (SELECT *, count(*) OVER (PARTITION BY holder) AS n FROM t) LEFT SEMI JOIN range(97, 98) r ON ascii(holder) = r.id
            3; SELECT n FROM (SELECT *, count(*) OVER (PARTITION BY p) AS n FROM (SELECT array(holder) AS p FROM t)) WHERE ascii(p[0]) = 97
            3; SELECT n FROM (SELECT *, count(*) OVER (PARTITION BY zero) AS n FROM t) WHERE string(zero) = '-0.0'
            3; SELECT n FROM (SELECT *, count(*) OVER (PARTITION BY p) AS n FROM (SELECT array(zero) AS p FROM t)) WHERE string(p) = '[-0.0]'
            0; SELECT count_if(n < 3) FROM (SELECT count(*) AS n FROM t GROUP BY holder HAVING ascii(holder) = 65)
            0; SELECT count_if(n < 3) FROM (SELECT holder, count(*) AS n FROM t GROUP BY ROLLUP (holder)) WHERE ascii(holder) = 65
            3; SELECT n FROM (SELECT zero, count(*) AS n FROM t GROUP BY zero) WHERE string(zero) = '0.0'
            1; SELECT count(DISTINCT hex(holder)) FROM (SELECT DISTINCT holder FROM t)
            1; SELECT count(*) FROM (SELECT DISTINCT hex(holder) FROM (SELECT holder FROM t UNION SELECT holder FROM t))
            1; SELECT count(*) FROM (SELECT DISTINCT hex(holder) FROM (SELECT holder FROM t INTERSECT SELECT holder FROM t))
            1; SELECT count(*) FROM (SELECT DISTINCT string(zero) FROM (SELECT DISTINCT zero FROM t))
            3; SELECT max((SELECT count(*) FROM t u WHERE u.holder = t.holder GROUP BY u.holder)) FROM t
            2; SELECT sum((SELECT count(*) FROM (SELECT DISTINCT holder FROM t u WHERE u.id = t.id + 1))) FROM t
            2; SELECT count(*) FROM t WHERE EXISTS (SELECT holder FROM t u WHERE u.id > t.id GROUP BY holder HAVING count(*) > 0)
            """)
    void aGroupStaysWhole(String row, String query) {
        assertEverywhere(row, query);
    }

    /** The codes of the three first letters add up to 227. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            227; SELECT sum(n) FROM (SELECT (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder)) AS n FROM t)
            227; SELECT sum((SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder))) FROM t
            227; SELECT sum((SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder))) FROM t GROUP BY holder
            227; SELECT sum(n) FROM t, LATERAL (SELECT count(*) AS n FROM range(100) r WHERE r.id < ascii(holder))
            227; SELECT sum(n) FROM (SELECT array(holder) AS p FROM t), LATERAL (SELECT count(*) AS n FROM range(100) r WHERE r.id < ascii(p[0]))
            227; SELECT sum(ascii(x.holder)) FROM t, LATERAL (SELECT t.* FROM t u WHERE u.holder = t.holder LIMIT 1) x
            227; SELECT sum(ascii(x.holder)) FROM t, LATERAL (SELECT DISTINCT holder) x
            1;   SELECT count(*) FROM t WHERE EXISTS (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder) HAVING count(*) > 70)
            2;   SELECT count(*) FROM t WHERE 65 IN (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder))
            1;   SELECT count(o.id) FROM t LEFT JOIN range(1) o ON EXISTS (SELECT 1 FROM range(70, 71) r WHERE r.id < ascii(holder))
            9;   SELECT sum(n) FROM (SELECT (SELECT count(*) FROM t u WHERE u.holder = t.holder) AS n FROM t)
            227; SELECT sum((SELECT count(*) FROM range(100) r WHERE r.id < ascii(m[1]))) FROM (SELECT map(1, holder) AS m FROM t)
            10;  SELECT sum((SELECT count(*) FROM range(9) r WHERE r.id < length(string(s.zero)))) FROM (SELECT struct(zero) AS s FROM t)
            7;   SELECT sum((SELECT count(*) FROM range(9) r WHERE r.id < length(string(p[0])))) FROM (SELECT if(id < 2, array(zero), NULL) AS p FROM t)
            10;  SELECT sum(n) FROM (SELECT (SELECT count(*) FROM range(9) r WHERE r.id < length(string(zero))) AS n FROM t)
            227; SELECT sum((SELECT count(*) FROM range(100) r WHERE r.id < ascii(p[1]))) FROM (SELECT map(1, holder) AS p FROM t)
            227; SELECT sum((SELECT count(*) FROM range(100) r WHERE r.id < ascii(p['aNN'][0]))) FROM (SELECT map(holder, array(holder)) AS p FROM t)
            227; SELECT sum(n) FROM (SELECT id AS k, map(id, holder) AS p FROM t), LATERAL (SELECT count(*) AS n FROM range(100) r WHERE r.id < ascii(p[k]))
            9;   SELECT sum((SELECT count(*) FROM t u WHERE u.holder = p[1])) FROM (SELECT map(1, holder) AS p FROM t)
            10;  SELECT sum((SELECT count(*) FROM range(9) r WHERE r.id < length(string(p.zero)))) FROM (SELECT struct(zero) AS p FROM t)
            10;  SELECT sum((SELECT count(*) FROM range(9) r WHERE r.id < length(string(p[0])))) FROM (SELECT array(float(zero)) AS p FROM t)
            10;  SELECT sum((SELECT count(*) FROM range(9) r WHERE r.id < length(string(p[1])))) FROM (SELECT map(1, zero) AS p FROM t)
            1;   SELECT count_if(e) FROM (SELECT id, EXISTS (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder) HAVING count(*) > 70) AS e FROM t GROUP BY id, holder)
            2;   SELECT count_if(e) FROM (SELECT count(*), 65 IN (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder)) AS e FROM t GROUP BY id + 1, holder)
            2;   SELECT count_if(65 IN (SELECT count(*) FROM range(100) r WHERE r.id < ascii(holder))) FROM t GROUP BY holder
            """)
    void aSubqueryReadsTheSpellingOfItsOwnRow(String row, String query) {
        assertEverywhere(row, query);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "if(id = 0, -0.0D, 0D)",
                "if(id > 0, 0D, -(0D))",
                "CASE WHEN id = 1 THEN 0F WHEN id = 0 THEN -0.0F ELSE 0F END",
                "if(id = 0, id * -0.0D, id * 0D)",
                "if(id = 0, array(-0.0D), array(0D))[0]"
            })
    void aChoiceBetweenTheZerosIsMade(String choice) {
        assertEverywhere("1", "SELECT count_if(string(%s) = '-0.0') FROM t".formatted(choice));
    }

    private static void assertEverywhere(String row, String query) {
        for (var session : sessions) {
            assertEquals(List.of(row), Answer.of(session.sql(query)).rows());
        }
    }
}
