package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowVersionsTest {
    @TempDir
    Path folder;

    @Test
    void eachRowTellsTheVersionThatAddedIt() {
        var store = Fixture.in(folder);
        store.replace("t=" + store.csv("a,_file\n1,x\n"));
        store.replace("u=" + store.csv("_version\n7\n"));
        store.append("t=" + store.csv("a,_file\n2,y\n"));
        assertEquals(List.of("[1,1,x]", "[3,2,y]"), store.rows("SELECT _version, * FROM t"));
        assertEquals(List.of("[2,y]"), store.rows("SELECT * FROM t WHERE _version > 1"));
        assertEquals(List.of("[1]", "[2]"), store.rows("SELECT a FROM t WHERE _version > 1 OR a = 1"));
        assertEquals(List.of("[7,2]"), store.rows("SELECT _version, __version FROM u WHERE _version = 7"));
        assertEquals(
                0, store.spark().sql("SELECT a FROM t WHERE _version > 3").rdd().getNumPartitions());
        assertTrue(store.rows("SHOW TBLPROPERTIES t").contains("[hypercube.newest,3]"));
    }
}
