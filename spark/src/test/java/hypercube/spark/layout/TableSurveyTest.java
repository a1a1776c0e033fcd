package hypercube.spark.layout;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
}
