package hypercube.gateway.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class BatchSampleTest {
    @Test
    void aShortBatchIsItsOwnSample() {
        assertEquals(200, BatchSample.of(rings(200)).size());
    }

    @Test
    void aLongBatchsSampleHasEveryRareTableColumnAndEquality() {
        var texts = rings(2000);
        texts.put("table", "SELECT * FROM other a JOIN t b ON b.src = a.dst");
        texts.put("column", "SELECT a.note FROM t a JOIN t b ON b.src = a.dst");
        texts.put("equality", "SELECT * FROM t a JOIN t b ON b.src = a.src");
        var sample = BatchSample.of(texts);
        assertTrue(sample.containsAll(Set.of("table", "column", "equality")), sample::toString);
        assertTrue(sample.size() <= 103, sample::toString);
    }

    @Test
    void namesThatAreAllDifferentDoNotSwellIt() {
        var texts = rings(2000);
        texts.replaceAll((name, sql) -> sql.replace("*", "1 AS " + name));
        assertEquals(200, BatchSample.of(texts).size());
    }

    private static Map<String, String> rings(int count) {
        var texts = new HashMap<String, String>();
        for (int query = 0; query < count; query++) {
            texts.put(
                    "q" + query, "SELECT * FROM t a JOIN t b ON b.src = a.dst AND a.dst > " + query + " -- c" + query);
        }
        return texts;
    }
}
