package hypercube.store;

import static hypercube.store.Fixture.assertFails;
import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import hypercube.store.catalog.VersionCatalog;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A DataFrame, or a temporary view of one, reads a stored view as it is in the query's version. */
@Tag("slow")
class RememberedViewsTest {
    @TempDir
    Path folder;

    private Fixture it;

    @BeforeEach
    void open() {
        it = Fixture.in(folder);
    }

    @Test
    void itFollowsALoad() {
        remember("SELECT k FROM t WHERE k > 1");
        it.append("t=" + it.csv("k\n3\n"));
        assertReads("[2]", "[3]");
    }

    @Test
    void itFollowsANewDefinition() {
        remember("SELECT k FROM t WHERE k > 1");
        var frame = it.spark().table("v");
        define("v", "WITH c AS (SELECT k * 10 AS k FROM t) SELECT a.k FROM c a JOIN c b USING (k)");
        assertReads("[10]", "[20]");
        assertEquals(2, frame.count());
        assertEquals(List.of("[10,20]"), it.rows("FROM kept a JOIN kept b ON a.k < b.k"));
    }

    @Test
    void itFollowsAViewBelowItsOwn() {
        define("limits", "SELECT 1 AS least");
        remember("SELECT k FROM t WHERE k > (SELECT least FROM limits)");
        define("limits", "SELECT 0 AS least");
        assertReads("[1]", "[2]");
    }

    @Test
    void itFollowsATableThatIsLoadedInTheViewsPlace() {
        remember("SELECT k FROM t");
        it.replace("v=" + it.csv("k\n9\n"));
        assertReads("[9]");
    }

    @Test
    void soDoesAStatement() {
        remember("SELECT k FROM t WHERE k > 1");
        define("v", "WITH c AS (SELECT min(k) AS k FROM t) FROM c");
        it.change("t", "UPDATE t SET k = 5 WHERE k IN (FROM kept)");
        assertEquals(List.of("[2]", "[5]"), it.rows("FROM t"));
    }

    @Test
    void itFailsOnceTheViewHasOtherColumnsOrIsDropped() {
        remember("SELECT 1 AS k");
        for (String other : List.of("SELECT 'x' AS k", "SELECT 1 AS n", "SELECT int(NULL) AS k")) {
            define("v", other);
            assertFails(ErrorCode.TABLE_CHANGED, "build it again", () -> it.rows("FROM kept"));
        }
        VersionCatalog.of(it.spark()).change(TableName.parse("v"), PublishConditions.NONE, TableDraft::drop);
        assertFails(ErrorCode.TABLE_CHANGED, "build it again", () -> it.rows("FROM kept"));
    }

    @Test
    void itsNamesMeanWhatTheyDoToItsOwner() {
        it.change("t", "CREATE TABLE t AS SELECT 'common' AS k");
        it.change("ada.t", "CREATE TABLE ada.t AS SELECT 'own' AS k");
        define("ada.v", "FROM t");
        it.spark().table("ada.v").createOrReplaceTempView("kept");
        assertEquals(List.of("[own,common]"), it.rows("FROM kept, t"));
    }

    private void remember(String query) {
        it.replace("t=" + it.csv("k\n1\n2\n"));
        define("v", query);
        it.spark().table("v").createOrReplaceTempView("kept");
    }

    private void assertReads(String... rows) {
        assertEquals(List.of(rows), it.rows("FROM kept"));
        assertEquals(List.of(rows), it.rows("SELECT k FROM v WHERE k IN (FROM kept)"));
    }

    private void define(String view, String query) {
        VersionCatalog catalog = VersionCatalog.of(it.spark());
        it.spark()
                .withActive(() -> catalog.change(
                        TableName.parse(view), PublishConditions.NONE, draft -> catalog.defineView(draft, query)));
    }
}
