package hypercube.spark.logical;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.spark.logical.WordTuples.Condition;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column's range and the residual filters together pass just what the filters do, in zones whose clocks jump at midnight too. */
@Tag("slow")
class ColumnRangesTest {
    private static final long SECOND = 1_000_000;

    /** In UTC each is just a range. */
    private static final List<String> EXACT = """
            year(a.t) = 2009
            year(a.t) = 2009 AND month(a.t) IN (10, 11)
            2011 = year(a.n) AND quarter(a.n) = 4 AND month(a.n) > 11
            year(a.d) IN (2009, 2010)
            (year(a.t) = 2009 AND month(a.t) = 12) OR (year(a.t) = 2010 AND month(a.t) = 1)
            date_trunc('month', a.t) = DATE '2009-11-01'
            date_trunc('month', a.n) > TIMESTAMP '2009-10-15 00:00:00' AND date_trunc('week', a.n) < DATE '2012-01-02'
            date_trunc('day', a.t) BETWEEN DATE '2009-11-01' AND DATE '2011-12-30'
            date_trunc('hour', a.t) = TIMESTAMP '2009-10-31 23:00:00'
            date_trunc('month', a.d) <= DATE '2009-11-01'
            trunc(a.t, 'quarter') = DATE '2009-10-01'
            to_date(a.n) = DATE '2009-11-01'
            a.n >= DATE '2009-03-08' AND CAST(a.n AS TIMESTAMP) < TIMESTAMP '2009-03-08 01:30:00'
            """.lines().toList();

    private static final List<String> LOOSE = """
            year(a.t) = 2009 AND month(a.t) IN (3, 11)
            year(a.t) = 2009 AND dayofweek(a.t) = 1
            year(a.t) = 2009 AND (month(a.t) = 11 OR a.x > 0)
            year(a.t) IN (1990, 2009) AND month(a.t) = 11
            date_trunc('month', a.t) = TIMESTAMP '2009-11-02 00:00:00'
            a.x BETWEEN 1 AND 2 OR a.x = 7
            """.lines().toList();

    @ParameterizedTest
    @ValueSource(strings = {"UTC", "America/St_Johns", "Pacific/Apia"})
    void rangesPassJustWhatTheirFiltersDo(String zone) {
        var tuples = new WordTuples(zone, true);
        assertAll(Stream.concat(EXACT.stream(), LOOSE.stream()).map(sql -> () -> {
            Condition condition = tuples.where(sql);
            var found = ColumnRanges.of(condition.conjuncts());
            if (zone.equals("UTC") && EXACT.contains(sql)) assertEquals(List.of(), asJava(found.residual()), sql);
            var range = found.ranges().head();
            assertTrue(!range._2.equals(ValueRange.Any()), sql);
            int column = condition.columns().indexWhere(range._1::semanticEquals);
            var written = condition.test(condition.conjuncts());
            var residual = condition.test(found.residual());
            Long[] words = tuples.draw(new Random(0));
            long step = range._1.name().matches("a_[tn]") ? 60 * SECOND : 1;
            around(range._2, step).forEach(word -> {
                words[column] = word;
                boolean passes = range._2.low() <= word && word <= range._2.high() && residual.test(words);
                assertEquals(written.test(words), passes, () -> sql + " at " + word);
            });
        }));
    }

    /** Ever wider steps from each end, which do not miss the first two hours' minutes, nor the words just before them. */
    private static LongStream around(ValueRange range, long step) {
        return LongStream.of(range.low(), range.high() + 1)
                .filter(end -> end != Long.MIN_VALUE)
                .flatMap(end -> LongStream.iterate(0, steps -> steps < 600_000, steps -> steps + 1 + steps / 120)
                        .flatMap(steps -> LongStream.of(end - steps * step, end + steps * step)))
                .flatMap(word -> LongStream.of(word - 1, word));
    }
}
