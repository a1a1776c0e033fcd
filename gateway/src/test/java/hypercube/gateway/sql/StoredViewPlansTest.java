package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.spark.foreign.ForeignTables;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Stored views together with the rules and table functions of the Spark extension. */
@Tag("slow")
class StoredViewPlansTest {
    @TempDir
    static Path home;

    private static SparkSession session;

    /** Version 1 has the ring 1, 2, 3, and version 2 closes the ring 5, 6, 7. */
    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.sql("CREATE TABLE pay AS FROM VALUES (1,1,2), (2,2,3), (3,3,1), (4,5,6), (5,6,7) v(id, src, dst)");
        session.sql("INSERT INTO pay VALUES (6, 7, 5)");
        define("paid", "SELECT * FROM pay WHERE id > 0");
        define("hops", "SELECT a.id FROM paid a JOIN paid b ON a.dst = b.src");
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT id FROM paid                                                          | 6
            SELECT id FROM hops                                                          | 5 6
            SELECT array_join(accounts, '') FROM rings(TABLE(paid), 'src', 'dst')        | 567
            SELECT id FROM pay a WHERE EXISTS (SELECT * FROM paid b WHERE a.dst = b.src) | 5 6
            """)
    void sinceOutlastsAnotherVersion(String query, String expected) {
        session.sql(query).createOrReplaceTempView("hunt");
        session.sql("SINCE VERSION 1 " + query).createOrReplaceTempView("news");
        define("unrelated", "SELECT 1 AS a");
        assertEquals(expected, firstColumn("FROM news"));
        assertEquals(expected, firstColumn("SINCE VERSION 1 FROM hunt"));
    }

    @ParameterizedTest
    @CsvSource({"SELECT id FROM pay WHERE id < 3", "SELECT max(1) AS id"})
    void sinceNeverReadsAnEarlierDefinition(String earlier) {
        define("listed", earlier);
        session.sql("SINCE VERSION 1 FROM listed JOIN pay USING (id)").createOrReplaceTempView("news");
        define("listed", "SELECT dst AS id FROM pay");
        Exception failure = assertThrows(Exception.class, () -> firstColumn("FROM news"));
        assertEquals(ErrorCode.TABLE_CHANGED, CodedFailure.of(failure).code());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT id FROM pay       | FROM listed
            SELECT max(1) AS id      | FROM listed
            SELECT id FROM pay       | FROM relisted
            SELECT id FROM pay       | WITH w AS (FROM listed) SELECT DISTINCT id FROM w a JOIN w b USING (id)
            """)
    void sinceFollowsANewDefinition(String earlier, String query) {
        define("listed", earlier);
        define("relisted", "FROM listed");
        session.sql(query).createOrReplaceTempView("hunt");
        define("listed", "SELECT dst AS id FROM pay");
        assertEquals("5", assertDoesNotThrow(() -> firstColumn("SINCE VERSION 1 FROM hunt")));
        assertEquals("5", firstColumn("FROM since(TABLE(hunt), 1)"));
        assertEquals("5", firstColumn("WITH h AS (FROM hunt) FROM since(TABLE(h), 1)"));
    }

    @Test
    void sinceFollowsAViewThatGivesItAConstant() {
        define("limits", "SELECT 9 AS least");
        define("large", "SELECT id FROM pay WHERE id > (SELECT least FROM limits)");
        session.sql("SINCE VERSION 1 FROM large").createOrReplaceTempView("news");
        define("limits", "SELECT 2 AS least");
        assertEquals("6", firstColumn("FROM news"));
    }

    @Test
    void aRememberedViewKeepsTheCorrectionsToSpark() {
        define("total", "SELECT count(*) AS n FROM pay WHERE id < 0 GROUP BY ROLLUP(src)");
        session.table("total").createOrReplaceTempView("kept");
        assertEquals("0", firstColumn("FROM kept"));
        define("unrelated", "SELECT 1 AS a");
        assertEquals("0", firstColumn("FROM kept"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT length FROM rings(TABLE(pay), 'src', 'dst') | 3 3
            SELECT id FROM SINCE(TABLE(pay), 1)                | 6
            """)
    void aViewUsesOurTableFunctions(String query, String expected) {
        define("found", query);
        assertEquals(expected, firstColumn("FROM found"));
        session.table("found").createOrReplaceTempView("kept");
        define("unrelated", "SELECT 1 AS a");
        assertEquals(expected, firstColumn("FROM kept"));
    }

    @Test
    void aViewWithARandomWithClauseIsReadTwice() {
        define(
                "drawn",
                "WITH c AS (SELECT *, rand() r FROM pay) SELECT a.id, b.src, a.r = b.r x FROM c a JOIN c b USING (id)");
        String query = "WITH d AS (FROM drawn) SELECT a.id, b.x FROM d a JOIN d b ON a.id = b.id";
        assertEquals("1 2 3 4 5 6", assertDoesNotThrow(() -> firstColumn(query)));
    }

    @Test
    void aViewSeesNoTemporaryFunction() {
        SparkSession other = session.newSession();
        other.udf().register("paths", () -> 1, DataTypes.IntegerType);
        other.sql("CREATE TEMPORARY FUNCTION mine() RETURNS TABLE(a INT) RETURN SELECT 1");
        for (String query : List.of("SELECT paths() AS a", "FROM mine()")) {
            assertEquals(1, other.sql(query).first().getInt(0));
            Exception failure = assertThrows(Exception.class, () -> other.sql("CREATE VIEW own AS " + query));
            assertEquals(ErrorCode.BAD_SQL, CodedFailure.of(failure).code());
        }
    }

    @Test
    void aRememberedViewReadsAFolderAsTheNightHasPinnedIt(@TempDir Path folder) throws IOException {
        String query = "SELECT id FROM parquet.`" + folder + "`";
        session.range(1).write().mode("append").parquet(folder.toString());
        define("outside", query);
        var night = (org.apache.spark.sql.classic.SparkSession) session.newSession();
        night.table("outside").createOrReplaceTempView("kept");
        define("unrelated", "SELECT 1 AS a");
        Closeable pins = ForeignTables.pin(night);
        try (pins) {
            assertEquals(1, night.table("kept").count());
            session.range(1).write().mode("append").parquet(folder.toString());
            assertEquals(1, night.table("kept").count());
        }
    }

    private static void define(String view, String query) {
        session.sql("CREATE OR REPLACE VIEW " + view + " AS " + query);
    }

    private static String firstColumn(String sql) {
        return session.sql(sql).collectAsList().stream()
                .map(row -> "" + row.get(0))
                .sorted()
                .collect(Collectors.joining(" "));
    }
}
