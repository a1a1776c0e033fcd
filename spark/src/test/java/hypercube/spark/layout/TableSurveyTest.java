package hypercube.spark.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

class TableSurveyTest {
    @Test
    void anEighthOfTheSplitsLeavesNoStretchOfSixteenUnread() {
        var drawn = TableSurvey.draw(1001, 1e6);
        assertEquals(126, drawn.size());
        for (int first = 0; first + 16 <= 1001; first++) {
            assertTrue(IntStream.range(first, first + 16).anyMatch(drawn::contains), "from " + first);
        }
    }

    @Test
    void allAreReadIfTheyAreFewOrIfAFewCouldHideAHub() {
        assertEquals(31, TableSurvey.draw(31, 1e6).size());
        assertEquals(1000, TableSurvey.draw(1000, 39).size());
    }

    /** Each task has seen the hub less often than any of its own hundred keys. */
    @Test
    void theCensusOfManyTasksKeepsTheirCommonKeyAndFewOthers() {
        List<TableCensus> parts = new ArrayList<>();
        for (long task = 0; task < 200; task++) {
            Map<Tuple2<Object, Object>, Object> keys = new HashMap<>(Map.of(new Tuple2<>(1, -7L), 10L));
            for (long key = 0; key < 100; key++) {
                keys.put(new Tuple2<>(0, 100 * task + key), 20L);
            }
            parts.add(
                    new TableCensus(50, 3000, scala.collection.immutable.Map.from(CollectionConverters.asScala(keys))));
        }

        TableCensus all = TableCensus.sum(CollectionConverters.asScala(parts).toSeq());

        assertEquals(10_000, all.rows());
        assertEquals(600_000, all.bytes());
        assertEquals(2000L, all.keyBytes().apply(new Tuple2<>(1, -7L)));
        assertEquals(4096, all.keyBytes().size());
    }
}
