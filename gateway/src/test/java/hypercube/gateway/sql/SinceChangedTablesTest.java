package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.testing.KnownIssue;
import java.nio.file.Path;
import java.util.stream.Collectors;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reload repeats no old tuple, and a tuple that an update makes is new. */
@Tag("slow")
class SinceChangedTablesTest {
    private static final String RISKY = "FROM pay JOIN party ON src = party.id WHERE risk > 80";
    private static final String PAYMENTS = "SELECT pay.id " + RISKY;
    private static final String RINGS = "SELECT a.id FROM pay a JOIN pay b ON a.dst = b.src "
            + "JOIN pay c ON b.dst = c.src AND c.dst = a.src WHERE a.id < b.id AND a.id < c.id";

    @TempDir
    static Path home;

    private static SparkSession session;

    private long since;

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        System.clearProperty("spark.master");
        session.conf().set("spark.sql.planChangeValidation", true);
    }

    @AfterAll
    static void stop() {
        session.stop();
    }

    /** The payments 1 to 3 are a ring, and 4 to 6 nearly one. Only the party 1 is risky. */
    @BeforeEach
    void makeTables() {
        session.sql("CREATE OR REPLACE TABLE pay AS FROM VALUES (1, 1, 2, 'a'), (2, 2, 3, 'a'), (3, 3, 1, 'a'), "
                + "(4, 4, 5, 'a'), (5, 5, 6, 'a'), (6, 6, 9, 'a') v(id, src, dst, memo)");
        since = session.sql("CREATE OR REPLACE TABLE party AS FROM VALUES (1, 90), (2, 10), (3, 10) v(id, risk)")
                .first()
                .getAs("version");
    }

    @Test
    void aReloadRepeatsNoRing() {
        session.sql("CREATE OR REPLACE TABLE pay AS FROM pay");
        assertEquals("", news(RINGS));
        session.sql("INSERT OVERWRITE pay (FROM pay) UNION ALL VALUES (7, 6, 4, 'a')");
        assertEquals("[4]", news(RINGS));
        assertEquals("[1]", news("SELECT count(*) FROM pay"));
    }

    @Test
    void aReloadedRowIsNewIfAnyOfItsValuesIs() {
        session.sql("CREATE OR REPLACE TABLE party AS FROM VALUES (1L, 90), (2L, 85) v(id, risk)");
        session.sql("INSERT INTO pay VALUES (7, 1, 5, 'a')");
        assertEquals("[2] [7]", news(PAYMENTS));
        session.sql("CREATE OR REPLACE TABLE pay AS FROM VALUES (2, 2, 3, 'a'), (8, 1, 2, 'a') v(id, src, dst, memo)");
        assertEquals("[1]", news("SELECT src FROM pay"));
        assertEquals("[1]", news("SELECT src FROM pay WHERE dst = 2 UNION ALL SELECT src FROM pay WHERE dst = 3"));
        session.sql("CREATE OR REPLACE TABLE party AS FROM VALUES (1, 90, 'x') v(id, risk, city)");
        assertEquals("[1,x]", news("SELECT id, city FROM party"));
    }

    @Test
    void anOldTupleDoesNotComeAgainForTheValuesThatItShows() {
        session.sql("UPDATE party SET risk = risk + IF(id = 3, 0, 75)");
        assertEquals("[2,86]", news("SELECT pay.id, risk + 1 " + RISKY));
        session.sql("UPDATE pay SET memo = 'b', dst = IF(id = 6, 4, dst)");
        assertEquals("[4,b]", news(RINGS.replace("SELECT a.id", "SELECT a.id, b.memo")));
        assertEquals(
                "[456]",
                news(
                        "SELECT array_join(accounts, '') FROM rings(TABLE(pay), 'src', 'dst', 3, 3, through => TABLE(VALUES (1), (4)))"));
    }

    @Test
    void anUpdatedRowWithAnotherPartnerIsANewTuple() {
        session.sql("UPDATE pay SET dst = 3 WHERE id = 3");
        assertEquals("[3,3]", news("SELECT pay.id, dst FROM pay JOIN party ON dst = party.id"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "party USING scores s ON party.id = s.id WHEN MATCHED THEN UPDATE SET id = s.id, risk = s.risk",
                "party p USING scores s ON s.id = p.id AND s.risk > 0 WHEN MATCHED THEN UPDATE SET *"
            })
    void aMergeThatAssignsItsOwnKeyKeepsIt(String merge) {
        since = session.sql(
                        "CREATE OR REPLACE TABLE party AS FROM VALUES (1, 90, 'x'), (2, 10, 'x'), (3, 85, 'x') v(id, risk, city)")
                .first()
                .getAs("version");
        session.sql(
                "CREATE OR REPLACE TEMP VIEW scores AS FROM VALUES (1, 10, 'x'), (2, 90, 'x'), (3, 86, 'x') v(id, risk, city)");
        session.sql("MERGE INTO " + merge);
        assertEquals("[2,90]", news("SELECT id, risk FROM party WHERE risk > 80"));
    }

    @Test
    @KnownIssue(name = "since-confuses-updated-rows", failsWith = "has become risky")
    void aRowIsToldFromAnotherAlthoughItsKeyWasAssigned() {
        since = session.sql("CREATE OR REPLACE TABLE party AS FROM VALUES (1, 90, 'x'), (2, 10, 'x') v(id, risk, city)")
                .first()
                .getAs("version");
        session.sql("UPDATE party SET id = id, risk = 100 - risk");
        assertEquals("[2]", news("SELECT id FROM party WHERE risk > 80"), "It has become risky");
    }

    @Test
    void aRingThatAnUpdateClosesIsNew() {
        session.sql("UPDATE pay AS p SET p.DST = 4 WHERE id = 6");
        assertEquals("[4]", news(RINGS));
        assertEquals("[4]", news("SELECT first_id FROM (SELECT id AS first_id FROM (%s))".formatted(RINGS)));
        session.sql("CALL compact('pay')");
        session.sql("INSERT INTO pay VALUES (7, 3, 1, 'a')");
        assertEquals("[1] [4]", news(RINGS));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE party SET risk = risk + IF(id = 3, 0, 75)",
                "MERGE INTO party USING (VALUES (1, 99), (2, 85) v(id, risk)) s ON s.id = party.id WHEN MATCHED THEN UPDATE SET *",
                "MERGE INTO party USING (FROM range(1, 2)) s ON s.id = party.id WHEN NOT MATCHED BY SOURCE AND party.id = 2 THEN UPDATE SET risk = 85"
            })
    void onlyThePartyThatHasBecomeRiskyIsNew(String change) {
        session.sql(change);
        assertEquals("[2]", news(PAYMENTS));
        assertEquals("[2,36]", news("SELECT pay.id, length(uuid()) " + RISKY));
        assertEquals("[2,1]", news("SELECT src, count(*) " + RISKY + " GROUP BY src"));
        assertEquals("[2]", news("SELECT id FROM pay WHERE src IN (SELECT id FROM party WHERE risk > 80)"));
        assertEquals("[2]", news("SELECT id FROM pay WHERE src NOT IN (SELECT id FROM party WHERE risk < 80)"));
        assertEquals(
                "[2]",
                news("SELECT pay.id FROM pay LEFT JOIN party ON src = party.id AND risk < 80 WHERE risk IS NULL"));
    }

    @Test
    void aDeletedTupleDoesNotCancelAnAppendedOne() {
        session.sql("UPDATE pay SET dst = 8 WHERE id = 6");
        session.sql("DELETE FROM pay WHERE id = 1");
        session.sql("INSERT INTO pay VALUES (7, 1, 2, 'a')");
        assertEquals("[1] [6]", news("SELECT src FROM pay WHERE dst IN (2, 8)"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM pay",
                "TRUNCATE TABLE pay",
                "CREATE OR REPLACE TABLE pay AS SELECT * FROM pay WHERE id > 1"
            })
    void norOnceNoRowOfTheVersionIsLeft(String change) {
        session.sql(change);
        session.sql("INSERT INTO pay VALUES (7, 1, 2, 'a')");
        assertEquals("[1]", news("SELECT src FROM pay WHERE dst = 2"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT pay.id, risk %s GROUP BY pay.id, risk HAVING risk > 80",
                "SELECT pay.id, risk %s GROUP BY ROLLUP (pay.id, risk) HAVING risk > 80",
                "SELECT * FROM (SELECT DISTINCT pay.id, risk %s) WHERE risk > 80",
                "SELECT * FROM (SELECT 0, 0 AS risk UNION SELECT pay.id, risk %s) WHERE risk > 80",
                "SELECT * FROM (SELECT pay.id, risk %s ORDER BY 1) WHERE risk > 80",
                "SELECT * FROM since(TABLE(SELECT pay.id, risk %s WHERE risk > 80), %d)"
            })
    void aTestMayStandAboveTheTuples(String query) {
        session.sql("UPDATE party SET risk = 85 WHERE id = 2");
        assertEquals("[2,85]", news(query.formatted("FROM pay JOIN party ON src = party.id", since)));
    }

    @Test
    void aColumnMayBeSelectedTwice() {
        session.sql("INSERT INTO pay VALUES (7, 1, 5, 'a')");
        assertEquals("[7,90,7]", news("SELECT pay.id, risk, pay.id " + RISKY));
        session.sql("UPDATE party SET risk = 85 WHERE id = 2");
        assertEquals("[2,85,2] [7,90,7]", news("SELECT pay.id, risk, pay.id " + RISKY));
    }

    @Test
    void aTableThatWasMadeAfterAnExpiredVersionIsNotCompared() {
        session.sql("CREATE OR REPLACE TABLE later AS FROM range(2)");
        session.sql("CALL expire(keep => 1)");
        assertEquals("[0] [1]", news("FROM later"));
    }

    @Test
    void anUpdateOfAColumnThatIsOnlyShownMakesNoTupleNew() {
        session.sql("UPDATE pay SET memo = 'b'");
        session.sql("INSERT INTO pay VALUES (7, 1, 5, 'c')");
        session.sql("CALL expire(keep => 1)");
        assertEquals("[7,c]", news("SELECT pay.id, memo " + RISKY));
    }

    @Test
    void valuesOfEveryTypeAreCompared() {
        session.sql("CREATE OR REPLACE TABLE party AS FROM party UNION ALL VALUES (4, 90), (4, 90)");
        String values = "map(id, risk), parse_json(string(id)), collate(IF(id = 1, 'a', 'A'), 'UTF8_LCASE')";
        assertEquals("[Map(4 -> 90),4,A] [Map(4 -> 90),4,A]", news("SELECT %s FROM party".formatted(values)));
    }

    @Test
    void viewsAndStatementsCompareToo() {
        session.sql("CREATE OR REPLACE VIEW risky AS " + PAYMENTS);
        session.sql("UPDATE party SET risk = 85 WHERE id = 2");
        assertEquals("[2]", news("FROM risky"));
        session.sql("INSERT INTO party SELECT id + 10, 0 FROM since(TABLE(risky), %d)".formatted(since));
        assertEquals("[12]", rows(session.sql("SELECT id FROM party WHERE id > 10")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"UPDATE party SET risk = 85", "CREATE OR REPLACE TABLE party AS FROM party"})
    void aDataFrameThatWasBuiltBeforeTheChangeIsRefused(String change) {
        Dataset<Row> builtBefore = session.sql("SINCE VERSION %d %s".formatted(since, PAYMENTS));
        session.sql(change);
        assertEquals(
                ErrorCode.TABLE_CHANGED,
                CodedFailure.of(assertThrows(Exception.class, () -> rows(builtBefore)))
                        .code());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"UPDATE party SET risk = 85", "CREATE OR REPLACE TABLE party AS FROM VALUES (1, 90) v(id, risk)"
            })
    void soIsAComparisonWithAnExpiredVersion(String change) {
        session.sql(change);
        session.sql("CALL expire(keep => 1)");
        var failure = CodedFailure.of(assertThrows(Exception.class, () -> news(PAYMENTS)));
        assertEquals(ErrorCode.UNKNOWN_VERSION, failure.code());
        assertTrue(failure.message().contains("party was replaced or updated"), failure::message);
    }

    private String news(String query) {
        return rows(session.sql("SINCE VERSION %d %s".formatted(since, query)));
    }

    private static String rows(Dataset<Row> query) {
        return query.collectAsList().stream().map(Row::toString).sorted().collect(Collectors.joining(" "));
    }
}
