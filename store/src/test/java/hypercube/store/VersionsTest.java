package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static hypercube.store.Fixture.request;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.ErrorCode;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.catalog.VersionScope;
import hypercube.store.table.SnapshotContents;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionPin;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class VersionsTest {
    private Fixture it;

    @BeforeEach
    void loadTwoTables(@TempDir Path folder) {
        it = Fixture.in(folder);
        it.replace("a=" + it.csv("x\n1\n"), "B=" + it.csv("x\n1\n"));
    }

    @Test
    void anOperatorNamesTheTablesOfAnAnalystCalledPublic() {
        var analyst = it.spark().newSession();
        VersionCatalog.settings(it.folder().resolve("store").toString(), AnalystCalledPublic.class)
                .forEach(analyst.conf()::set);
        new Fixture(it.folder(), it.disk(), it.store(), analyst)
                .change("public.own", "CREATE TABLE own AS SELECT 7 AS x");
        assertEquals(List.of("[7]"), it.rows("SELECT x FROM public.public.own"));
        assertThrows(AnalysisException.class, () -> it.rows("SELECT x FROM public.own"));
        assertThrows(AnalysisException.class, () -> it.rows("SELECT x FROM public.public.a"));
        it.change("public.own", "DROP TABLE public.public.own");
        assertThrows(AnalysisException.class, () -> analyst.sql("SELECT x FROM own"));
    }

    public static final class AnalystCalledPublic extends VersionCatalog {
        @Override
        protected Optional<String> analyst() {
            return Optional.of("public");
        }
    }

    @Test
    void aCachedTableGivesWayToALoadWithOtherColumns() {
        it.spark().sql("CACHE LAZY TABLE a");
        try {
            it.replace("a=" + it.csv("x,y\n2,3\n"));
            assertEquals(List.of("[2,3]"), it.rows("SELECT * FROM a"));
        } finally {
            it.spark().catalog().clearCache();
        }
    }

    @Test
    void aTransposedViewReadsTheVersionOfItsQuery() {
        Dataset<Row> turned = it.spark().sql("SELECT 'value' AS name, x FROM a").transpose();
        turned.createOrReplaceTempView("turned");
        turned.transpose().createOrReplaceTempView("twice");
        it.spark().sql("SELECT x, 0 FROM a").transpose().createOrReplaceTempView("named");
        it.replace("a=" + it.csv("x\n2\n"));
        assertEquals(List.of("[2,2,2]"), it.rows("SELECT a.x, value, (SELECT max(x) FROM twice) FROM a, turned"));
        assertFails(ErrorCode.TABLE_CHANGED, "In version 2, a transpose", () -> it.rows("TABLE named"));
    }

    @Test
    void aViewOfAPivotFailsOnceItsValuesChange() {
        it.replace("paid=" + it.csv("account,channel\n1,card\n1,wire\n"));
        Dataset<Row> paid = it.spark().table("paid");
        paid.groupBy("account").pivot("channel").count().createOrReplaceTempView("pivoted");
        paid.stat().crosstab("account", "channel").createOrReplaceTempView("crossed");
        it.spark()
                .table("paid")
                .groupBy("account")
                .pivot("channel", List.of("card", "wire"))
                .count()
                .createOrReplaceTempView("listed");

        it.append("paid=" + it.csv("account,channel\n1,card\n"));
        for (String view : List.of("pivoted", "crossed")) {
            assertEquals(List.of("[1,2,1]"), it.rows("TABLE " + view));
        }
        it.append("paid=" + it.csv("account,channel\n1,cash\n"));
        for (String query :
                List.of("TABLE pivoted", "TABLE crossed", "SELECT (SELECT max(a.card) FROM pivoted a, pivoted b)")) {
            assertFails(ErrorCode.TABLE_CHANGED, "In version 4, a pivot", () -> it.rows(query));
        }
        assertEquals(List.of("[1,2,1]"), it.rows("TABLE listed"));
    }

    @Test
    void appendsReplacesAndCarriesOver() {
        LoadVersion appended = it.append("a=" + it.csv("X\n2\n"), "a=" + it.csv("x\n3\n"));
        it.replace("b=" + it.csv("name\nnew\n"));
        assertEquals(3, appended.tables().get("a").rows());
        assertEquals(List.of(1L, 2L, 3L), it.numbers());
        assertEquals(List.of("[1,new]", "[2,new]", "[3,new]"), it.rows("SELECT * FROM A, b"));
        it.spark().conf().set(VersionCatalog.VERSION, 1);
        assertEquals(List.of("[1,1]"), it.rows("SELECT * FROM a, b"));
        it.spark().conf().set(VersionCatalog.VERSION, 4);
        assertFails(ErrorCode.UNKNOWN_VERSION, "no version 4; the latest is 3", () -> it.rows("SELECT * FROM a"));
    }

    @Test
    void aViewAndAFunctionReadTheVersionOfTheirSession() {
        it.replace("a=" + it.csv("x\n2\n"));
        it.spark().sql("CREATE TEMP VIEW seen AS SELECT x FROM a");
        it.spark().sql("CREATE TEMP FUNCTION newest() RETURN SELECT max(x) FROM a");
        for (int version : List.of(1, 2)) {
            it.spark().conf().set(VersionCatalog.VERSION, version);
            for (String query : List.of("SELECT x FROM seen", "SELECT newest()")) {
                try (var request = VersionScope.open(it.spark().sparkContext())) {
                    assertEquals(List.of("[" + version + "]"), it.rows(query), query);
                }
            }
        }
    }

    @Test
    void aRepeatedKeyReturnsTheFirstVersionWithoutLookingAtTheFiles() {
        LoadVersion first =
                it.store().load(it.spark(), request(LoadSpec.Mode.APPEND, "day 1", "a=" + it.csv("x\n2\n")));
        assertEquals(first, it.store().load(it.spark(), request(LoadSpec.Mode.APPEND, "day 1", "a=gone.csv")));
        assertEquals(List.of(1L, 2L), it.numbers());
    }

    @Test
    void aQueryNeverMixesVersionsThoughItsPartsWereBuiltOnSeveral() {
        Dataset<Row> early = it.spark().table("a");
        early.createOrReplaceTempView("early");
        it.replace("a=" + it.csv("x\n2\n"), "b=" + it.csv("x\n2\n"));
        assertEquals(
                "[[2,2]]",
                early.crossJoin(it.spark().table("b")).collectAsList().toString());
        assertEquals(List.of("[2,2]"), it.rows("SELECT (SELECT max(x) FROM early), x FROM a"));
        assertEquals(2, VersionCatalog.of(it.spark()).lastRead().orElseThrow());
        try (VersionPin first = it.store().pin(1)) {
            assertEquals(List.of("[1,1]"), VersionCatalog.reading(first, () -> it.rows("SELECT * FROM a, b")));
        }
        it.replace("a=" + it.csv("x\n2026-01-30\n"));
        assertFails(
                ErrorCode.TABLE_CHANGED, "In version 3, a", () -> early.limit(1).collectAsList());
    }

    @Test
    void tablesAreEqualExactlyWhenTheirDataIs() throws Exception {
        Table a = table(it, "a");
        Table b = table(it, "b");
        it.append("b=" + it.csv("x\n2\n"));
        Fixture other = Fixture.in(it.folder());
        assertEquals(a, table(other, "a"));
        assertNotEquals(b, table(other, "b"));
        assertNotEquals(
                b.properties().get("hypercube.snapshot"),
                table(other, "b").properties().get("hypercube.snapshot"));
    }

    @Test
    void aHeldVersionCostsTheDiskOneCallAndTheLatestFourMore() throws IOException {
        List<String> calls = new ArrayList<>();
        Interrupted record = (call, proceed) -> {
            calls.add(call);
            return proceed.call();
        };
        Store gateway = new Store(Interrupted.disk(it.disk(), record), Duration.ofMinutes(5));
        try (VersionPin first = gateway.pin(1)) {
            SnapshotContents contents =
                    gateway.snapshots().read(first.version().tables().get("a"));
            calls.clear();
            gateway.pin(1).close();
            assertEquals(List.of("modified[versions/1]"), calls);
            calls.clear();
            gateway.pinLatest().orElseThrow().close();
            assertEquals(
                    contents, gateway.snapshots().read(first.version().tables().get("a")));
            assertEquals(
                    List.of(
                            "catchUp[versions]",
                            "exists[versions/2]",
                            "exists[versions/2.published]",
                            "modified[versions/1]",
                            "modified[versions/1]"),
                    calls);
            assertEquals(it.store().snapshots().read(first.version().tables().get("a")), contents);
        }
    }

    @Test
    void theCatalogIsReadOnlyAndOtherwiseOrdinary() {
        assertEquals(List.of("[public,a,false]", "[public,b,false]"), it.rows("SHOW TABLES"));
        assertEquals(List.of("[x,bigint,null]"), it.rows("DESCRIBE a"));
        assertFails(ErrorCode.FORBIDDEN, "only by a load", () -> it.rows("DROP TABLE a"));
        assertFails(ErrorCode.FORBIDDEN, "only by a load", () -> it.rows("CREATE TABLE c AS SELECT 1 AS x"));
        assertFails(ErrorCode.BAD_SQL, "by its number", () -> it.rows("SELECT * FROM a TIMESTAMP AS OF '2020-01-01'"));
        assertFails(ErrorCode.FORBIDDEN, "only by a load", () -> it.rows("INSERT INTO a VALUES (5)"));
        assertTrue(assertThrows(AnalysisException.class, () -> it.rows("SELECT * FROM c"))
                .getMessage()
                .contains("TABLE_OR_VIEW_NOT_FOUND"));
        assertTrue(assertThrows(AnalysisException.class, () -> it.rows("SELECT nosuch(x) FROM a"))
                .getMessage()
                .contains("UNRESOLVED_ROUTINE"));
    }

    private static Table table(Fixture in, String name) throws Exception {
        return VersionCatalog.of(in.spark()).loadTable(Identifier.of(new String[0], name));
    }
}
