package hypercube.spark.logical;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static scala.jdk.javaapi.CollectionConverters.asJava;

import hypercube.core.layout.LocalLayout.TableSummary;
import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.spark.layout.reduction.LayoutBounds;
import hypercube.spark.logical.WordTuples.Condition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import scala.jdk.javaapi.OptionConverters;

/** A tuple that Spark lets through meets the bounds, up to the very edge, and most of those that it rejects do not. */
@Tag("slow")
class ValueBoundsTest {
    /** {@code -Dtrials=100000} for a long run. */
    private static final int TRIALS = Integer.getInteger("trials", 200);

    private static final List<String> UNDERSTOOD = """
            b.t > a.u AND b.t <= a.u + INTERVAL 12 HOUR
            b.t > coalesce(a.u, a.t) AND b.t - INTERVAL 12 HOUR <= coalesce(a.u, a.t)
            b.t >= a.u AND (CAST(b.t AS DATE) = CAST(a.u AS DATE) OR b.t < a.u + INTERVAL 12 HOUR)
            b.n BETWEEN a.n AND a.n + INTERVAL 2 DAY OR CAST(b.n AS DATE) = CAST(a.n AS DATE)
            b.n BETWEEN a.t AND a.t + INTERVAL '1 day 2 hours'
            CAST(b.t AS DATE) BETWEEN a.d AND coalesce(a.d + 2, DATE '9999-12-31')
            b.t >= a.t AND (a.u IS NULL OR b.t < a.u)
            b.t > greatest(a.t, a.u) AND b.t < least(a.t, a.u) + INTERVAL 3 DAY
            b.t > CASE WHEN a.u IS NULL THEN a.t ELSE a.u END
            date_trunc('hour', b.t) = date_trunc('hour', a.u)
            date_trunc('DAY', b.t) <= a.d
            timestampdiff(HOUR, a.u, b.t) BETWEEN 0 AND 12
            b.t BETWEEN a.t AND timestampadd(DAY, 1, a.t)
            abs(unix_timestamp(b.t) - to_unix_timestamp(a.t)) < 7200 AND unix_millis(b.t) > unix_millis(a.t)
            datediff(b.t, a.t) > 1
            abs(b.x - a.y) <= a.y * 0.12
            abs(b.x - a.y) / a.y <= 0.1 AND b.x <= a.y
            abs((b.x - a.y) / nullif(a.y, 0)) <= 0.1 AND b.x <= a.y
            b.x BETWEEN coalesce(a.y, a.x) * 0.85 AND nvl(a.y, a.x)
            b.x - coalesce(b.fee, 0) BETWEEN a.y - 3 AND a.y
            b.x + b.fee BETWEEN (a.x - a.fee) * 0.9 AND a.x - a.fee
            b.x <= a.y AND (b.x >= a.y * 0.8 OR a.y - b.x < 10)
            b.x >= a.y * 0.4 + 100 OR b.x >= a.y - 1
            b.x - b.fee >= a.y * 0.9 OR b.x - b.fee > a.y - 2
            b.x >= greatest(a.y * 0.9, a.y - 10)
            round(b.x, 0) = round(a.x) OR floor(b.x) = ceil(a.x)
            b.x + a.x <= a.y * 2
            b.f - coalesce(b.g, 0) <= a.f * 0.1 OR a.f IS NULL
            b.f <= least(a.f, a.g * 1.01) AND b.f >= a.x * 0.9
            coalesce(b.i, b.j) < a.i
            b.x < a.x AND a.x < a.y AND a.y <= b.y
            """.lines().toList();

    /** Their bounds are few or none, and are easily got wrong. */
    private static final List<String> TREACHEROUS = """
            b.i <= coalesce(try_add(a.i, a.j), a.j)
            b.i >= greatest(try_add(a.i, a.j), a.j) OR b.i <= least(try_add(a.i, a.j), a.j)
            b.i >= greatest(try_add(a.i, a.j), a.j)
            b.i - b.j <= a.i
            b.x - b.fee >= a.y * 0.9 OR b.x - b.fee > a.y - 2 OR a.y IS NULL
            b.x - b.fee >= a.y * 0.9 OR b.x - b.fee > a.x OR a.y IS NULL
            (b.x <= a.y AND b.x > 5) OR (a.y IS NULL AND b.x <= a.x)
            b.x >= coalesce(try_cast(a.x AS DECIMAL(4, 2)), a.fee)
            b.x >= coalesce(nullif(a.x, a.y), a.fee)
            b.x <= coalesce(CASE WHEN a.x > a.y THEN a.fee END, a.x)
            b.x <= -CASE WHEN a.x > a.y THEN a.fee ELSE a.x END
            b.x <= a.y OR a.x IS NULL
            b.x <= a.y OR b.x IS NULL OR a.y IS NULL
            b.x <= a.y OR a.y <= b.x - 5
            b.x <= a.y OR b.y <= a.x
            b.x <= a.y * 0.9 OR b.x <= a.y * 1.1 - 2
            b.x / (a.x - a.y) <= 2
            (b.x - a.x) / a.y <= 0.1 OR b.x / a.y < 0.5
            b.x <= coalesce(a.x, b.y)
            NOT (b.x <=> a.x) OR b.x < a.x
            b.f <= a.f * 10 - a.f * 9 AND a.f <= b.g
            b.f <= greatest(a.f, a.g) AND round(b.g, 1) >= round(a.g, -1)
            CAST(b.f AS FLOAT) <= coalesce(CAST(a.f AS FLOAT), CAST(a.i AS FLOAT))
            trunc(b.d, 'MONTH') = trunc(a.d, 'month') OR date_trunc('WEEK', b.t) = date_trunc('week', a.t)
            trunc(b.d, 'QUARTER') <= a.d AND date_trunc('month', b.t) <= a.t AND date_trunc('YEAR', b.u) <= a.u
            b.t <= a.t + make_interval(0, 1, 0, 1, 1) AND b.u - a.u <= INTERVAL 1 DAY
            """.lines().toList();

    @ParameterizedTest
    @CsvSource({"UTC, true", "America/St_Johns, false", "Pacific/Apia, true"})
    void boundsHoldWhereverTheirConditionDoes(String zone, boolean isAnsi) {
        var tuples = new WordTuples(zone, isAnsi);
        assertAll(Stream.concat(UNDERSTOOD.stream(), TREACHEROUS.stream()).map(sql -> () -> {
            double rejected = check(tuples, sql, 0);
            boolean mustReject = zone.equals("UTC") && UNDERSTOOD.contains(sql);
            assertTrue(!mustReject || rejected > 0.6, "the bounds of " + sql + " reject only " + rejected);
        }));
    }

    @Test
    void theCheckNoticesABoundThatIsOneUnitTooTight() {
        var tuples = new WordTuples("UTC", true);
        assertThrows(AssertionError.class, () -> check(tuples, "b.x > coalesce(a.y, a.x)", 1));
    }

    /** Returns the part of the failing tuples that the bounds reject too. */
    private static double check(WordTuples tuples, String sql, double tightening) {
        var random = new Random(sql.hashCode());
        Condition condition = tuples.where(sql);
        var test = condition.test(condition.conjuncts());
        var stated = asJava(ValueBounds.of(
                condition.conjuncts(), column -> (int) column.name().charAt(0)));
        int[] read = asJava(condition.conjuncts()).stream()
                .flatMap(conjunct -> asJava(conjunct.references().toSeq()).stream())
                .mapToInt(column -> condition.columns().indexWhere(column::semanticEquals))
                .toArray();
        int failing = 0;
        int rejected = 0;
        for (int trial = 0; trial < TRIALS; trial++) {
            Long[] drawn = tuples.draw(random);
            List<Long[]> tried = new ArrayList<>(List.<Long[]>of(drawn));
            boolean passes = test.test(drawn);
            int column = read[random.nextInt(read.length)];
            Long far = tuples.draw(random)[column];
            if (passes && drawn[column] != null && far != null) {
                tried.addAll(WordTuples.towardsEdge(drawn, column, far, test));
            }
            var bounds = placed(stated, condition, WordTuples.summary(tried));
            for (Long[] words : tried) {
                boolean meets = bounds.stream().allMatch(bound -> meets(bound, words, tightening));
                assertTrue(meets || !passes, () -> sql + " holds of " + Arrays.toString(words) + ", but not " + bounds);
                failing += passes ? 0 : 1;
                rejected += meets ? 0 : 1;
            }
        }
        return (double) rejected / failing;
    }

    private static List<InequalityBound> placed(List<ValueBound> stated, Condition condition, TableSummary table) {
        return stated.stream()
                .map(bound -> LayoutBounds.of(
                        bound, 0, condition.bound(bound.low()), table, 1, condition.bound(bound.high()), table))
                .flatMap(placed -> OptionConverters.toJava(placed).stream())
                .toList();
    }

    /** A semi-join tests a bound from either side. */
    private static boolean meets(InequalityBound bound, Long[] words, double tightening) {
        double low = value(bound.low().formula(), words) + tightening;
        double high = value(bound.high().formula(), words);
        return low <= bound.ceiling(high) && high >= bound.floor(low);
    }

    private static double value(Formula formula, Long[] words) {
        if (formula instanceof Formula.Read read) {
            Long word = words[read.column()];
            return word == null ? Double.NaN : read.floating() ? Double.longBitsToDouble(word) : word;
        } else if (formula instanceof Formula.Sum sum) {
            return sum.multiples().stream()
                    .mapToDouble(multiple -> multiple.coefficient() * value(multiple.term(), words))
                    .reduce(sum.constant(), Double::sum);
        }
        var choice = (Formula.Choice) formula;
        var options = choice.options().stream()
                .mapToDouble(option -> value(option, words))
                .filter(option -> !Double.isNaN(option));
        var picked = switch (choice.pick()) {
            case FIRST -> options.findFirst();
            case LEAST -> options.min();
            case GREATEST -> options.max();
        };
        return picked.orElse(Double.NaN);
    }
}
