package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.internals.SparkInternals;
import hypercube.spark.logical.SharedSubplan;
import hypercube.store.PublishConditions;
import hypercube.store.TableName;
import hypercube.store.catalog.VersionCatalog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.TaskContext;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.SparkSqlParser;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.unsafe.types.VariantVal;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The statements that publish a version, as an operator sends them. */
@Tag("slow")
class ChangesTest {
    private static final AtomicLong TURNS = new AtomicLong();

    @TempDir
    static Path home;

    private static SparkSession engine;

    private SparkSession session;
    private long first;

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2,2]");
        engine = SessionFactory.embedded(home);
        System.clearProperty("spark.master");
    }

    @AfterAll
    static void stop() {
        engine.stop();
    }

    /** Three days of four rows, each in a version and a file of its own. */
    @BeforeEach
    void loadThreeDays() {
        session = engine.newSession();
        first = version("CREATE OR REPLACE TABLE t AS SELECT id, 0 AS day, 'old' AS note FROM range(0, 4, 1, 1)");
        rows("INSERT INTO t SELECT id, 1, 'old' FROM range(4, 8, 1, 1)");
        rows("INSERT INTO t SELECT id, 2, 'old' FROM range(8, 12, 1, 1)");
    }

    @Test
    void compactionMakesNoRowNew() {
        String since =
                "SINCE VERSION %d SELECT count(*), sum(a.id) FROM t a JOIN t b ON a.id = b.id + 1".formatted(first + 1);
        assertEquals("[4,38]", rows(since));
        assertEquals("[%d,false,t,12,12,3,1]".formatted(first + 3), rows("CALL compact('T', key => 'tidy')"));
        assertEquals(
                "[%d,true,null,null,null,null,null]".formatted(first + 3), rows("CALL compact('t', key => 'tidy')"));
        assertEquals("[0,4] [1,4] [2,4]", rowsByVersion());
        assertEquals("[4,38]", rows(since));
        assertRefused(ErrorCode.BAD_OPTION, "that of a table", "CALL compact('missing')");
        assertRefused(ErrorCode.VERSION_CONFLICT, "latest version", "CALL compact('t', if_version => 1)");
        rows("CREATE VIEW uncompacted AS FROM t");
        assertRefused(ErrorCode.BAD_OPTION, "that of a table", "CALL compact('uncompacted')");
        rows("DROP VIEW uncompacted");
        rows("CREATE FUNCTION uncompacted(n INT) RETURN n");
        assertRefused(ErrorCode.BAD_OPTION, "that of a table", "CALL compact('uncompacted')");
        rows("DROP FUNCTION uncompacted");
    }

    @Test
    void anOvertakenUpdateCallsOneDefinitionOfItsFunction() {
        rows("CREATE FUNCTION fee_of(id BIGINT) RETURN 1");
        var runs = new AtomicLong();
        VersionCatalog.of(session).change(TableName.parse("t"), PublishConditions.NONE, draft -> {
            SparkInternals.carryOut(
                    (org.apache.spark.sql.classic.SparkSession) session, parsed("UPDATE t SET day = fee_of(id)"));
            if (runs.getAndIncrement() == 0) {
                CompletableFuture.runAsync(() -> {
                            rows("CREATE OR REPLACE FUNCTION fee_of(id BIGINT) RETURN 2");
                            rows("INSERT INTO t VALUES (12, 0, 'new')");
                        })
                        .join();
            }
        });
        rows("DROP FUNCTION fee_of");
        assertEquals("[2,13]", rows("SELECT day, count(*) FROM t GROUP BY day"));
    }

    private static LogicalPlan parsed(String sql) {
        return new SparkSqlParser().parsePlan(sql);
    }

    @Test
    void aColumnGetsFromEachRowOfAListWhatThatRowAloneWouldGive() {
        rows("INSERT INTO t VALUES (20, 3, 17), (21, 3, 2.5D), (22, 3, 0.125), (23, 3, 'A18'), (24, 3, DEFAULT)");
        rows("INSERT INTO t (NOTE, id) VALUES (DATE '2026-03-01', 25), (TIMESTAMP '2026-03-01 10:00', abs(26))");
        assertEquals(
                "[20,17] [21,2.5] [22,0.125] [23,A18] [24,null] [25,2026-03-01] [26,2026-03-01 10:00:00]",
                rows("SELECT id, note FROM t WHERE id >= 20"));
        rows("INSERT INTO t BY NAME VALUES (17, 30), (2.5, 31) AS v(note, id)");
        rows("WITH unused AS (SELECT 1) INSERT INTO t VALUES (32, 3, 17), (33, 3, 2.5)");
        assertEquals("[17] [2.5]", rows("SELECT DISTINCT note FROM t WHERE id >= 30"));
        rows("INSERT INTO t VALUES (16777217, 4, 'a'), (40F, 4, 'b')");
        assertEquals("[16777257]", rows("SELECT sum(id) FROM t WHERE day = 4"));
        assertRefused(ErrorCode.BAD_SQL, "would be rounded", "INSERT INTO t (id) VALUES (1), (2.5)");
        assertRefused(ErrorCode.BAD_SQL, "OVERFLOW", "INSERT INTO t (day) VALUES (1), (9999999999)");
        assertRefused(ErrorCode.BAD_SQL, "safely", "INSERT INTO t VALUES (1, 1, array(1)), (2, 2, array(2))");
    }

    @Test
    void droppingADayTouchesOnlyItsFiles() {
        assertEquals("[%d,false,t,12,8,1,0]".formatted(first + 3), rows("DELETE FROM t WHERE day < 1"));
        assertEquals("[%d,false,t,8,7,1,1]".formatted(first + 4), rows("DELETE FROM t WHERE id % 100 = 5"));
        assertEquals("[%d,false,t,7,7,0,0]".formatted(first + 5), rows("DELETE FROM t WHERE note = 'none' OR NULL"));
        assertEquals("[1,3] [2,4]", rowsByVersion());
        assertEquals(
                "[0] [1] [2] [3] [5]",
                rows("SELECT id FROM t VERSION AS OF %d EXCEPT ALL SELECT id FROM t".formatted(first + 2)));
        rows("DELETE FROM t WHERE id IS NULL OR 1 = 1");
        assertEquals("", rows("FROM t"));
    }

    @Test
    void aMalformedVariantInAnotherCatalogIsRefused() {
        session.conf().set("spark.sql.catalog.lake", "org.apache.iceberg.spark.SparkCatalog");
        session.conf().set("spark.sql.catalog.lake.type", "hadoop");
        session.conf()
                .set("spark.sql.catalog.lake.warehouse", home.resolve("lake").toString());
        UDF1<String, VariantVal> ofHex = hex -> new VariantVal(HexFormat.of().parseHex(hex), new byte[] {1, 0, 0});
        session.udf().register("of_hex", ofHex, DataTypes.VariantType);
        String create = "CREATE TABLE lake.db.%s TBLPROPERTIES ('format-version' = 3) AS SELECT of_hex('%s') AS v";
        session.sql(create.formatted("sound", "0c07"));
        session.sql(create.formatted("overlapping", "03020000020c07"));

        assertEquals("[7]", rows("SELECT to_json(v) FROM lake.db.sound"));
        assertEquals("[1]", rows("SELECT count(*) FROM lake.db.overlapping"));
        for (String query : List.of(
                "SELECT to_json(v) FROM %s",
                "SELECT 1 FROM %s WHERE v:[1]::INT = 7",
                "SELECT (SELECT max(v::STRING) FROM %s)",
                "SELECT a.v::STRING FROM %1$s a JOIN %1$s b ON a.v::STRING = b.v::STRING")) {
            assertMalformed(query.formatted("lake.db.overlapping"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void soIsOneInAFileWhicheverOfSparksReadersGetsIt(String olderReaders, @TempDir Path folder) {
        session.conf().set("spark.sql.sources.useV1SourceList", olderReaders);
        session.sql("SELECT struct(x'03020000020c07' AS value, x'010000' AS metadata) AS v")
                .write()
                .parquet(folder + "/rows");
        session.read().schema("v VARIANT").parquet(folder + "/rows").createOrReplaceTempView("files");
        assertMalformed("SELECT v:[1]::INT FROM files");
    }

    private void assertMalformed(String query) {
        String refusal = ExceptionUtils.getRootCauseMessage(assertThrows(Exception.class, () -> rows(query)));
        assertTrue(refusal.contains("malformed VARIANT"), refusal);
    }

    @Test
    void aRewrittenRowKeepsItsVersion() {
        rows("UPDATE t SET note = 'odd' WHERE id % 2 = 1");
        rows("UPDATE t SET note = 'top' WHERE id IN (SELECT max(id) FROM t GROUP BY day)");
        rows("DELETE FROM t WHERE NOT EXISTS (SELECT 1 FROM t u WHERE u.id = t.id - 1)");
        rows("""
                MERGE INTO t USING (SELECT * FROM VALUES (2, 'merged'), (6, NULL), (20, 'new') AS v(id, note)) s ON t.id = s.id
                WHEN MATCHED AND s.note IS NULL THEN DELETE
                WHEN MATCHED THEN UPDATE SET note = s.note
                WHEN NOT MATCHED THEN INSERT (id, day, note) VALUES (s.id, 3, s.note)""");
        assertEquals("[0,3] [1,3] [2,4] [6,1]", rowsByVersion());
        assertEquals(
                "[merged,2] [new,20] [odd,15] [old,22] [top,21]", rows("SELECT note, sum(id) FROM t GROUP BY note"));
        rows(
                "MERGE INTO t USING (SELECT * FROM VALUES (1), (30) AS v(id)) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)");
        rows(
                "MERGE INTO t USING (SELECT * FROM VALUES (1), (30) AS v(id)) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE THEN DELETE");
        assertEquals("[0,1] [7,1]", rowsByVersion());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "MERGE INTO t USING (%s) s",
                "WITH s AS (%s) MERGE INTO t USING s",
                "MERGE INTO IDENTIFIER('t') t USING (%s) s"
            })
    void aMergeKeepsARowThatItLeavesAloneOnceHoweverManyPartnersItHas(String start) {
        String merge = start.formatted("SELECT id % 10 + 4 AS id FROM range(0, 30, 1, 3)") + " ON t.id = s.id";
        rows(merge + " WHEN NOT MATCHED BY SOURCE AND t.id < 2 THEN DELETE");
        assertEquals("[10,65]", rows("SELECT count(*), sum(id) FROM t"));
        rows(merge + " WHEN NOT MATCHED THEN INSERT (id, note) VALUES (s.id, 'new')"
                + " WHEN NOT MATCHED BY SOURCE THEN UPDATE SET note = 'alone'");
        assertEquals("[alone,2] [new,6] [old,8]", rows("SELECT note, count(*) FROM t GROUP BY note"));
    }

    @Test
    void aCheckThatNeedsACastIsRefusedLikeAnyOther() {
        assertRefused(
                ErrorCode.BAD_SQL,
                "table constraint",
                "CREATE TABLE checked (amount DECIMAL(18, 2) CHECK (amount > 0))");
    }

    @Test
    void aMergeMayReadAView() {
        rows("CREATE VIEW early AS SELECT id FROM t WHERE day = 0");
        rows("MERGE INTO t USING early s ON t.id = s.id WHEN MATCHED THEN UPDATE SET note = 'early'");
        rows("WITH s AS (FROM early LIMIT 3) MERGE INTO t USING (FROM s) s ON t.id = s.id WHEN MATCHED THEN DELETE");
        rows("DROP VIEW early");
        assertEquals("[early,1] [old,8]", rows("SELECT note, count(*) FROM t GROUP BY note"));
    }

    /** The function chooses other rows each time that the subquery is computed. */
    @Test
    void aSubqueryThatChoosesItsRowsChoosesOnce() {
        session.udf()
                .register(
                        "turn",
                        (UDF1<Long, Long>) id -> (id + TURNS.getAndIncrement() / 12 * 4) % 12,
                        DataTypes.LongType);
        session.conf().set("spark.sql.exchange.reuse", false);
        String chosen = "SELECT id FROM (SELECT id, turn(id) AS place FROM range(0, 12, 1, 1)) ORDER BY place LIMIT 2";
        rows("UPDATE t SET note = 'chosen' WHERE id IN (%s)".formatted(chosen));
        assertEquals("[12,2]", rows("SELECT count(DISTINCT id), count_if(note = 'chosen') FROM t"));
        rows(
                "MERGE INTO t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET day = 9 WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)"
                        .formatted(chosen));
        assertEquals("[12,2]", rows("SELECT count(*), count_if(day = 9) FROM t"));
        rows("DELETE FROM t WHERE EXISTS (SELECT 1 FROM (%s) c WHERE c.id = t.id)".formatted(chosen));
        assertEquals("[10]", rows("SELECT count(*) FROM t"));
    }

    /** The function orders the rows differently in each stage, as a shuffle may order ties. */
    @Test
    void twoSubqueriesOverOneViewGetTheSameChoice() {
        UDF1<Long, Long> place = id -> (id + TURNS.getAndIncrement() / 12 * 4) % 12;
        session.udf().register("place", place, DataTypes.LongType);
        String top =
                "SELECT id, -id AS minus FROM (SELECT id, place(id) AS at FROM range(0, 12, 1, 1)) ORDER BY at LIMIT 2";
        rows("CREATE TEMP VIEW top AS " + top);
        rows("UPDATE t SET note = string(-id IN (SELECT minus FROM top)) WHERE id IN (SELECT id FROM top)");
        assertEquals("[old,10] [true,2]", rows("SELECT note, count(*) FROM t GROUP BY note"));
        rows("WITH w AS (%s) DELETE FROM t WHERE id IN (SELECT id FROM w) AND -id IN (SELECT minus FROM w)"
                .formatted(top));
        assertEquals("[10]", rows("SELECT count(*) FROM t"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(id * 1D) AS total, 6 / day AS ratio FROM t GROUP BY day",
                "1 AS total, 6 / day AS ratio FROM t LIMIT 99"
            })
    void thatComputesNoColumnThatNeitherReads(String view) {
        rows("CREATE TEMP VIEW totals AS SELECT day, " + view);
        rows(
                "DELETE FROM t WHERE id IN (SELECT day FROM totals WHERE total > 0) AND id + 1 IN (SELECT day FROM totals)");
        assertEquals("[10,2]", rows("SELECT count(*), min(id) FROM t"));
    }

    @Test
    void norAGroupThatBothSkip() {
        rows("CREATE TEMP VIEW totals AS SELECT day, sum(id * 1D) / day AS ratio FROM t GROUP BY day");
        rows("DELETE FROM t WHERE id IN (SELECT day FROM totals WHERE day > 0 AND ratio > 0)"
                + " AND id + 1 IN (SELECT day FROM totals WHERE day > 1 AND ratio > 1)");
        assertEquals("[11,65]", rows("SELECT count(*), sum(id) FROM t"));
    }

    @Test
    void soDoTwoReadersWithTheJoinTurnedOff() {
        session.conf().set("spark.hypercube.enabled", false);
        var query = session.sql("""
                WITH w AS (SELECT id, note || id AS tag FROM t ORDER BY day LIMIT 2)
                SELECT count(*) FROM w WHERE tag IN (SELECT 'old' || id FROM w)""");
        assertEquals(
                1, SharedSubplan.allIn(query.queryExecution().optimizedPlan()).size(), "One stage chooses");
        assertEquals(2, query.collectAsList().get(0).getLong(0));
    }

    /** Two spellings come in another order each time, as they may from a shuffle, and the first is kept. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT name FROM (%s)",
                "%s UNION SELECT 'a' COLLATE UTF8_LCASE WHERE false",
                "%s INTERSECT SELECT 'a' COLLATE UTF8_LCASE",
                "%s EXCEPT SELECT 'b' COLLATE UTF8_LCASE"
            })
    void aSubqueryChoosesAmongEqualSpellingsOnce(String distinct) {
        UDF1<Long, String> spelling = id -> (id + TaskContext.get().stageId()) % 2 == 0 ? "a" : "A";
        session.udf().register("spelling", spelling, DataTypes.StringType);
        session.conf().set("spark.sql.exchange.reuse", false);
        String names = distinct.formatted("SELECT spelling(id) COLLATE UTF8_LCASE AS name FROM range(0, 2, 1, 1)");
        rows("UPDATE t SET note = 'chosen' WHERE id IN (SELECT ascii(name) %% 4 + ascii(name) %% 3 FROM (%s))"
                .formatted(names));
        assertEquals("[12,12,1]", rows("SELECT count(*), count(DISTINCT id), count_if(note = 'chosen') FROM t"));
    }

    @Test
    void aFilterStillGuardsADistinctSubqueryWithoutSpellings() {
        rows(
                "DELETE FROM t WHERE EXISTS (SELECT 1 FROM (SELECT DISTINCT id AS k, 12 DIV id AS z FROM range(3)) WHERE k <> 0 AND z = t.id)");
        assertEquals("[11]", rows("SELECT count(*) FROM t"));
    }

    @Test
    void aCorrelatedSubqueryMayNotChooseAmongSpellings() {
        String update =
                "UPDATE t SET day = 9 WHERE id = (SELECT ascii(min(u.note COLLATE %s)) FROM t u WHERE u.day = t.day)";
        assertRefused(ErrorCode.BAD_SQL, "may choose other rows", update.formatted("UTF8_LCASE"));
        assertEquals(first + 3, version(update.formatted("UTF8_BINARY")));
    }

    /** On a cluster, the rows of both attempts could be left on different executors, and each reader would get either. */
    @Test
    void aSubqueryHasNoRowsOfAnAttemptThatSparkGaveUp() {
        UDF1<Long, Long> attempt = id -> {
            TaskContext.get().addTaskCompletionListener((TaskCompletionListener) task -> {
                if (task.attemptNumber() == 0) {
                    throw new IllegalStateException("The first attempt fails after it has stored its rows");
                }
            });
            return id + TaskContext.get().attemptNumber();
        };
        session.udf().register("attempt", attempt, DataTypes.LongType);
        rows("UPDATE t SET note = 'chosen' WHERE id IN (SELECT attempt(max(id)) FROM range(0, 1, 1, 1))");
        assertEquals("[1]", rows("SELECT id FROM t WHERE note = 'chosen'"));
    }

    @Test
    void aCorrelatedSubqueryMayNotChoose() {
        for (String choice : new String[] {
            "SELECT id FROM t u WHERE u.day = t.day LIMIT 1", "SELECT any_value(id) FROM t u WHERE u.day = t.day"
        }) {
            var refusal = assertThrows(Exception.class, () -> rows("DELETE FROM t WHERE id = (%s)".formatted(choice)));
            assertTrue(refusal.getMessage().contains("correlated subquery"), refusal.getMessage());
        }
        rows("UPDATE t SET note = 'x' WHERE EXISTS (SELECT 1 FROM t u WHERE u.id = t.id + 9)");
        assertEquals("[12,3]", rows("SELECT count(*), count_if(note = 'x') FROM t"));
        rows("DELETE FROM t WHERE id = (SELECT max(id) FROM t u WHERE u.note = t.note AND u.note = 'x')");
        rows("DELETE FROM t WHERE id IN"
                + " (SELECT id FROM t u WHERE EXISTS (SELECT 1 FROM range(7, 12) r WHERE r.id = u.id) LIMIT 2)");
        assertEquals("[9,2]", rows("SELECT count(*), count_if(note = 'x') FROM t"));
    }

    @Test
    void sparksWrongAnswersAreMendedInStatementsToo() {
        String list = "(SELECT nullif(id, 0) FROM range(3))";
        rows("UPDATE t SET day = (SELECT u.id FROM range(99) u WHERE u.id = t.id * 2 ORDER BY u.id LIMIT 1)");
        assertEquals("[12]", rows("SELECT count_if(day = id * 2) FROM t"));
        rows("UPDATE t SET note = string(id IN %s)".formatted(list));
        assertEquals("[2,2]", rows("SELECT count(note), count_if(note = 'true') FROM t"));
        rows("DELETE FROM t WHERE id NOT IN " + list);
        rows("DELETE FROM t WHERE id > 3 AND (id IN %s) IS NULL".formatted(list));
        rows("MERGE INTO t USING (SELECT count(*) AS n FROM range(0) GROUP BY ROLLUP (id)) s ON t.id = s.n"
                + " WHEN MATCHED THEN DELETE");
        assertEquals("[3,1,3]", rows("SELECT count(*), min(id), max(id) FROM t"));
    }

    @Test
    void aStatementMayAskWhetherACorrelatedInIsNull() {
        rows("CREATE OR REPLACE TABLE listed AS SELECT nullif(id, 5) AS account, id AS since FROM range(8)");
        rows("DELETE FROM t WHERE coalesce(id + 1 IN (SELECT account FROM listed l WHERE l.since > t.id), true)");
        assertEquals("[5,7]", rows("SELECT count(*), min(id) FROM t"));
    }

    @Test
    void aTableMayHaveTheHiddenColumnsNames() {
        long made = version("CREATE OR REPLACE TABLE own AS SELECT id AS _version, 'f' AS _file FROM range(3)");
        rows("UPDATE own SET _file = 'g' WHERE _version IN (SELECT 1)");
        assertEquals("[0,f,0] [1,g,0] [2,f,0]", rows("SELECT *, __version - %d FROM own".formatted(made)));
    }

    @Test
    void aConditionMayUseAComputedOperandTwice() {
        assertEquals(
                "[%d,false,t,12,10,1,1]".formatted(first + 3), rows("DELETE FROM t WHERE id * 2 BETWEEN 8 AND 10"));
        rows("UPDATE t SET note = 'new' WHERE nullif(nullif(id + 1, 1), 2) IS NULL");
        rows("MERGE INTO t USING (SELECT 22 AS n) s ON t.id * 2 BETWEEN n AND n + 1 WHEN MATCHED THEN DELETE");
        assertEquals("[new,1] [old,45]", rows("SELECT note, sum(id) FROM t GROUP BY note"));
    }

    /** Each statement marks or deletes the rows 4 to 7. The dollar stands for the version that added them. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE _version = $",
                "DELETE FROM t WHERE _version * 100 + id BETWEEN $04 AND $07",
                "DELETE FROM t WHERE _version IN (SELECT max(_version) - 1 FROM t)",
                "UPDATE t SET note = 'new' WHERE _version = $",
                "UPDATE t SET note = 'new' WHERE _version = $L",
                "UPDATE t SET note = 'new' WHERE _file = 1L",
                "UPDATE t AS a SET note = if(a._version = $, 'new', note)",
                "UPDATE t SET note = 'new' WHERE _version = (SELECT max(_version) - 1 FROM t)",
                "WITH s AS (SELECT $ AS v) UPDATE t SET note = 'new' WHERE EXISTS (SELECT 1 FROM s WHERE v = t._version)",
                "MERGE INTO t USING (SELECT id, _version AS v FROM t) s ON t.id = s.id WHEN MATCHED AND v = $ THEN DELETE",
                "MERGE INTO t USING (SELECT $ AS v) s ON t._version = v WHEN MATCHED THEN UPDATE SET note = t._version",
                "MERGE INTO t USING (FROM range(13)) s ON t.id = s.id WHEN MATCHED AND t._version = $ THEN DELETE"
                        + " WHEN NOT MATCHED THEN INSERT (id) VALUES (s.id)",
                "MERGE INTO t USING t s ON t.id = s.id AND s._version = $ WHEN MATCHED THEN UPDATE SET note = 'new'",
                "MERGE INTO t USING t s ON t.id = s.id AND t._version = s._version AND s.day = 1 WHEN MATCHED THEN DELETE",
                "MERGE INTO t USING t s ON t.id = s.id WHEN MATCHED AND s._version = $L THEN UPDATE SET note = 'new'",
                "MERGE INTO t USING (SELECT 0 AS id) s ON t.id = s.id WHEN NOT MATCHED BY SOURCE AND _version = $ THEN DELETE"
            })
    void aStatementMayReadTheHiddenColumns(String statement) {
        rows(statement.replace("$", Long.toString(first + 1)));
        assertEquals(
                "[0,0,6] [2,2,38]",
                rows("SELECT _version - %d, day, sum(id) FROM t WHERE note = 'old' GROUP BY 1, 2".formatted(first)));
        assertEquals("", rows("SELECT * FROM t WHERE _version - day <> " + first));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE t SET _version = 1L",
                "UPDATE t SET note = 'new', _version = 1 WHERE id = 1",
                "MERGE INTO t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET t._VERSION = 1",
                "MERGE INTO t USING (SELECT 99 AS id) s ON t.id = s.id WHEN NOT MATCHED THEN INSERT (id, _version) VALUES (99, 1)"
            })
    void butItCannotSetThem(String statement) {
        assertRefused(ErrorCode.BAD_SQL, "_version cannot be set", statement);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"CREATE OR REPLACE TABLE t (s VARCHAR(3))", "CREATE TABLE sized (s ARRAY<STRUCT<c: CHAR(3)>>)"})
    void aLengthThatWouldNotBeKeptIsRefused(String statement) {
        assertRefused(ErrorCode.BAD_SQL, "Write STRING", statement);
        assertEquals("[12]", rows("SELECT count(*) FROM t"));
    }

    @Test
    void aCollationIsKeptOrRefused() {
        rows("CREATE OR REPLACE TABLE cased (s STRING COLLATE UTF8_LCASE)");
        rows("INSERT INTO cased VALUES ('a')");
        rows("CREATE OR REPLACE VIEW notes AS SELECT note COLLATE UTF8_LCASE AS note FROM t");
        assertEquals("[12]", rows("SELECT count(*) FROM cased, notes WHERE s = 'A' AND note = 'OLD'"));
        assertRefused(ErrorCode.BAD_SQL, "defaults", "CREATE TABLE folded (s STRING) DEFAULT COLLATION UTF8_LCASE");
        assertRefused(
                ErrorCode.BAD_SQL,
                "Write COLLATE",
                "CREATE VIEW folded DEFAULT COLLATION UTF8_LCASE AS SELECT 'a' = 'A' AS same");
    }

    @Test
    void aKeyAndAConditionHoldAsForALoad() {
        String call = "CALL change('UPDATE t SET id = id + 100', key => 'once', if_version => %d)".formatted(first + 2);
        assertEquals("[%d,false,t,12,12,3,3]".formatted(first + 3), rows(call).replaceFirst("\\d+]", "3]"));
        assertEquals("[%d,true,null,null,null,null,null]".formatted(first + 3), rows(call));
        assertRefused(
                ErrorCode.VERSION_CONFLICT, "The latest version is " + (first + 3), call.replace("once", "twice"));
        assertEquals("[100]", rows("SELECT min(id) FROM t"));
    }

    @Test
    void aRollbackOutlivesTheVersionThatItRestores() {
        rows("DROP TABLE t");
        assertRefused(ErrorCode.BAD_SQL, "TABLE_OR_VIEW_NOT_FOUND", "FROM t");
        rows("CALL rollback(%d)".formatted(first + 1));
        assertEquals("[0,4] [1,4]", rowsByVersion());
        rows("CALL rollback(%d, 't')".formatted(first + 2));
        assertEquals("[0,4] [1,4] [2,4]", rowsByVersion());
    }

    @Test
    void aFractionIsNotCutDownToAWholeNumber() {
        assertRefused(ErrorCode.BAD_OPTION, "not 0.5", "CALL expire(keep => 1, older_than_hours => 0.5)");
        assertRefused(ErrorCode.BAD_OPTION, "not 1.9", "CALL expire(1.9D)");
        assertRefused(ErrorCode.BAD_OPTION, "whole number", "CALL rollback(%d.7)".formatted(first));
        rows("CALL rollback(%d.0, 't', IF_VERSION => %dD)".formatted(first, first + 2));
        assertEquals("[0,4]", rowsByVersion());
    }

    @Test
    void badInputChangesNothing() {
        rows("CREATE OR REPLACE VIEW v AS FROM t");
        rows("CREATE TEMPORARY VIEW passing AS FROM t");
        assertRefused(ErrorCode.BAD_SQL, "UNRESOLVED_COLUMN", "DELETE FROM t WHERE nosuch = 1");
        assertRefused(ErrorCode.BAD_SQL, "DIVIDE_BY_ZERO", "UPDATE t SET id = 1 DIV (id - 9)");
        assertRefused(
                ErrorCode.BAD_SQL, "DIVIDE_BY_ZERO", "CREATE OR REPLACE TABLE t AS SELECT 1 / (id - 9) AS x FROM t");
        assertRefused(
                ErrorCode.BAD_SQL,
                "MERGE_CARDINALITY",
                "MERGE INTO t USING (SELECT * FROM VALUES (1), (1) AS v(id)) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET day = 9");
        assertRefused(ErrorCode.BAD_SQL, "DETERMINISTIC", "DELETE FROM t WHERE rand() < 0.5");
        assertRefused(ErrorCode.BAD_SQL, "TABLE_OR_VIEW_NOT_FOUND", "DROP TABLE nosuch");
        assertRefused(ErrorCode.BAD_SQL, "TABLE_OR_VIEW_NOT_FOUND", "DELETE FROM nosuch");
        assertRefused(ErrorCode.BAD_SQL, "ALREADY_EXISTS", "CREATE TABLE t (x INT)");
        assertRefused(ErrorCode.BAD_SQL, "is a view", "DELETE FROM v");
        assertRefused(ErrorCode.BAD_SQL, "is a table", "DROP VIEW t");
        assertRefused(ErrorCode.BAD_SQL, "reads itself", "CREATE OR REPLACE VIEW v AS FROM v");
        assertRefused(ErrorCode.BAD_SQL, "`passing`", "CREATE VIEW w AS FROM passing");
        assertRefused(ErrorCode.BAD_SQL, "no partitions", "CREATE TABLE p (x INT, y INT) PARTITIONED BY (x)");
        assertRefused(ErrorCode.BAD_SQL, "no schema", "CREATE TABLE typo.p (x INT)");
        assertRefused(ErrorCode.BAD_SQL, "needs one query", "CALL explain('DELETE FROM t')");
        assertRefused(ErrorCode.BAD_SQL, "needs one statement", "CALL change('SELECT 1')");
        assertRefused(ErrorCode.FORBIDDEN, "by itself", "BEGIN DELETE FROM t; END");
        assertRefused(ErrorCode.UNKNOWN_VERSION, "no version", "CALL rollback(9999)");
        assertRefused(ErrorCode.UNKNOWN_VERSION, "no version", "FROM t VERSION AS OF 9999");
        rows("SET spark.hypercube.version = " + first);
        assertRefused(ErrorCode.BAD_OPTION, "only the latest", "DELETE FROM t");
        assertRefused(ErrorCode.BAD_OPTION, "only the latest", "CALL rollback(%d)".formatted(first));
        assertEquals(first + 3, version("CALL pin(hours => 1)"));
        rows("CALL unpin()");
    }

    @Test
    void aRollbackMayNameEverybodysSchema() {
        rows("DELETE FROM t");
        rows("CALL rollback(%d, name => 'public.t')".formatted(first + 2));
        assertEquals("[12]", rows("SELECT count(*) FROM t"));
    }

    @Test
    void aViewLastsAndIsFixedWithItsVersion() throws Exception {
        long made = version(
                "CREATE OR REPLACE VIEW late (n) AS WITH l AS (SELECT * FROM t WHERE day = 2) SELECT id FROM l -- the end");
        rows("CREATE OR REPLACE VIEW pairs AS SELECT a.n FROM late a JOIN late b ON a.n = b.n + 1");
        rows("CREATE OR REPLACE VIEW late AS SELECT id AS n FROM t WHERE day = 0");
        session = engine.newSession();
        rows("CREATE TEMPORARY VIEW t AS SELECT 1 AS id, 0 AS day");
        assertEquals(
                "[2] [3]",
                rows("SELECT a.n FROM pairs a JOIN pairs b ON a.n = b.n WHERE a.n IN (SELECT n + 1 FROM pairs)"));
        assertEquals("[public,pairs,false]", rows("SHOW VIEWS LIKE 'pa*'"));
        rows("CREATE VIEW pairs_again AS FROM pairs");
        rows("DROP VIEW late");
        assertRefused(ErrorCode.BAD_SQL, "The view pairs cannot be read", "FROM pairs");
        assertEquals(2, session.catalog().listTables("public", "pairs*").count());
        rows("SET spark.hypercube.version = " + (made + 1));
        assertEquals("[10] [11] [9]", rows("FROM pairs"));
    }

    @Test
    void anAppendMayBringColumnsAndWiderTypes() throws IOException {
        rows("CREATE OR REPLACE TABLE e AS SELECT 7 AS n, CAST(1.25 AS DECIMAL(5, 2)) AS d, CAST(0.5 AS FLOAT) AS f");
        String wider = home.resolve("wider").toString();
        session.sql("SELECT 5000000000 AS n, CAST(42949674.210 AS DECIMAL(20, 3)) AS d, 0.25D AS f, 'x' AS s")
                .write()
                .parquet(wider);
        String load = "CALL load(map('e', array('%s')), append => true, evolve => %s)";
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "is BIGINT, not INT", load.formatted(wider, false));
        rows(load.formatted(wider, true));
        rows(load.formatted(Files.writeString(home.resolve("e.csv"), "day,n,d,f,s\n2026-03-01,1,2,3,y\n"), true));
        rows("DELETE FROM e WHERE n = 5000000000 AND day IS NULL");
        assertEquals(
                "[1,2.000,3.0,y,2026-03-01] [7,1.250,0.5,null,null]",
                rows("SELECT * FROM e WHERE n < 4294967296 AND d < 42949672.96"));
        assertEquals("[date]", rows("SELECT typeof(max(day)) FROM e"));
        assertRefused(ErrorCode.SCHEMA_MISMATCH, "lacks the column day", load.formatted(wider, true));
    }

    @Test
    void parametersAreNeverReadAsSql() {
        session.conf().set("spark.hypercube.param.note", "it's '; -- \\ ${x} :day");
        session.conf().set("spark.hypercube.param.day", "2");
        rows("UPDATE t SET note = :note WHERE day = :day");
        assertEquals(
                "[it's '; -- \\ ${x} :day,4]",
                rows("CALL show('SELECT note, count(*) FROM t WHERE note = :note GROUP BY 1')"));
        SessionFactory.call(session, "DELETE FROM t WHERE id < :n", Map.of("n", 11));
        assertEquals("[11]", rows("SELECT id FROM t"));
    }

    @Test
    void aNotNullInsideAColumnIsAConstraintToo() {
        for (String type : List.of("STRUCT<fee: BIGINT NOT NULL>", "MAP<INT, ARRAY<STRUCT<s: STRING NOT NULL>>>")) {
            assertRefused(ErrorCode.BAD_SQL, "constraints", "CREATE OR REPLACE TABLE n (c %s)".formatted(type));
        }
        rows("CREATE OR REPLACE TABLE n AS SELECT named_struct('fee', 1) AS s, array(1) AS a");
        rows("INSERT INTO n VALUES (named_struct('fee', NULL), array(NULL))");
        assertEquals("[{1},[1]] [{null},[null]]", rows("SELECT string(s), string(a) FROM n"));
    }

    @Test
    void textThatIsNotUtf8IsFound() {
        String latin = "CAST(X'4DFC6C6C6572' AS STRING)";
        rows("CREATE OR REPLACE TABLE l AS SELECT %s AS name FROM range(100)".formatted(latin));
        for (String test : List.of(
                "= %s",
                ">= %s", "<=> %s", "IN (%s, 'a')", "IN (%s, 'a', 'b', 'c', 'd', 'e', 'f', 'g', 'h', 'i', 'j', 'k')")) {
            assertEquals("[100]", rows("SELECT count(*) FROM l WHERE name " + test.formatted(latin)), test);
        }
        rows("DELETE FROM l WHERE name = " + latin);
        assertEquals("", rows("FROM l"));
    }

    @Test
    void aColumnThatSparkWouldOverwriteStopsTheStatement() {
        rows("CREATE OR REPLACE TABLE o AS SELECT id, 40 AS __row_operation FROM range(0, 2, 1, 1)");
        assertRefused(ErrorCode.BAD_SQL, "__row_operation", "DELETE FROM o WHERE id % 2 = 1");
        assertRefused(ErrorCode.BAD_SQL, "__row_operation", "UPDATE o SET id = 5 WHERE id = 1");
        assertEquals("[0,40] [1,40]", rows("FROM o"));
    }

    @Test
    void aMergeDoesNotPretendToAddColumns() {
        assertRefused(ErrorCode.BAD_SQL, "SCHEMA EVOLUTION", """
                MERGE WITH SCHEMA EVOLUTION INTO t USING (SELECT 20L AS id, 3 AS day, 'new' AS note, 9 AS fee) s
                ON t.id = s.id WHEN NOT MATCHED THEN INSERT *""");
    }

    @Test
    void namesThatSparkCannotTellApartAreRefused() {
        assertRefused(ErrorCode.UNSUPPORTED_INPUT, "two columns", "CREATE OR REPLACE TABLE i (sira INT, `sıra` INT)");
    }

    @Test
    void toolsCanBrowse() throws Exception {
        assertEquals("[public]", rows("SHOW SCHEMAS"));
        assertEquals("public", session.catalog().currentDatabase());
        assertEquals("public", session.catalog().listDatabases().first().name());
        assertEquals(3, session.catalog().listColumns("public.t").count());
        assertEquals("[12,12]", rows("SELECT (SELECT count(*) FROM hypercube.t), count(*) FROM hypercube.public.t"));
    }

    /** A change may wait for its turn, while its session takes other requests. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM t WHERE t.id < 4",
                "UPDATE t AS a SET note = 'new' WHERE a.id = 1",
                "WITH t AS (SELECT 20, 3, 'new') INSERT INTO t SELECT * FROM t",
                "MERGE INTO t USING (SELECT 1 AS id) s ON t.id = s.id WHEN MATCHED THEN DELETE",
                "TRUNCATE TABLE t",
                "CREATE OR REPLACE TABLE t AS SELECT 1 AS id",
                "DROP TABLE t"
            })
    void aLaterUseDoesNotRedirectAChange(String sql) throws Exception {
        var parsed = session.sessionState().sqlParser().parsePlan(sql);
        rows("USE spark_catalog.default");
        SparkInternals.carryOut((org.apache.spark.sql.classic.SparkSession) session, parsed);
        assertEquals(first + 4, version("CREATE OR REPLACE TABLE hypercube.t AS SELECT 1 AS id"));
    }

    @Test
    void aChangeReachesNoOtherTableThroughACommonTableExpression() {
        assertRefused(ErrorCode.BAD_SQL, "WITH", "WITH t AS (TABLE spark_catalog.default.other) DELETE FROM t");
        assertEquals("[12]", rows("SELECT count(*) FROM t"));
    }

    private String rowsByVersion() {
        return rows("SELECT _version - %d, count(*) FROM t GROUP BY 1".formatted(first));
    }

    private long version(String sql) {
        return session.sql(sql).first().getLong(0);
    }

    private String rows(String sql) {
        return session.sql(sql).collectAsList().stream()
                .map(Row::toString)
                .sorted()
                .collect(Collectors.joining(" "));
    }

    private void assertRefused(ErrorCode code, String words, String sql) {
        CodedFailure failure = CodedFailure.of(assertThrows(Exception.class, () -> rows(sql), sql));
        assertEquals(code, failure.code(), failure.message());
        assertTrue(failure.message().contains(words), failure.message());
    }
}
