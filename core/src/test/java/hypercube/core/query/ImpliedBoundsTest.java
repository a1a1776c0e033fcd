package hypercube.core.query;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;

/** A derived bound may be loose, never tight: it admits every tuple that the stated ones admit in exact arithmetic. */
class ImpliedBoundsTest {
    private static final int ATOMS = 5;

    record Link(int low, int high, double factor, double slack) {}

    /** Each stated bound is as tight as the values allow, which is where rounding would lose a tuple. */
    @Property(tries = 1500, seed = "1")
    void chainsAdmitWhatTheirLinksAdmit(@ForAll("values") List<Long> values, @ForAll("links") List<Link> links) {
        List<InequalityBound> stated = links.stream()
                .map(link -> tightest(link, values))
                .filter(InequalityBound::isSound)
                .toList();
        for (InequalityBound bound : ImpliedBounds.closure(stated)) {
            double low = bound.low().value(values.get(bound.low().atom()));
            double high = bound.high().value(values.get(bound.high().atom()));
            assertTrue(low <= bound.ceiling(high), () -> "ceiling of " + bound);
            assertTrue(high >= bound.floor(low), () -> "floor of " + bound);
        }
    }

    @Example
    void aRingOfTimesConfinesEveryAtomByEveryOther() {
        List<InequalityBound> stated = new ArrayList<>();
        IntStream.range(1, ATOMS)
                .forEach(atom -> stated.add(new InequalityBound(measure(atom - 1), measure(atom), 1, 0, 0)));
        stated.add(new InequalityBound(measure(ATOMS - 1), measure(0), 1, 7, 0));
        List<InequalityBound> closure = ImpliedBounds.closure(stated);
        assertEquals(ATOMS * (ATOMS - 1), closure.size());
        for (InequalityBound bound : closure) {
            assertEquals(bound.low().atom() < bound.high().atom() ? 100 : 107, bound.ceiling(100), 1e-9);
        }
    }

    @Example
    void valuesThatArithmeticCannotBeTrustedWithAreWild() {
        var amount = new Measure("amount", 0, 0, true, false);
        for (double value : new double[] {Double.NaN, Double.POSITIVE_INFINITY, -1e300}) {
            assertTrue(amount.isOutOfRange(Double.doubleToLongBits(value)));
        }
        assertTrue(new Measure("divisor", 0, 0, false, true).isOutOfRange(0));
    }

    @Provide
    Arbitrary<List<Long>> values() {
        return Arbitraries.oneOf(
                        Arbitraries.longs(),
                        Arbitraries.longs().between(-10, 10),
                        Arbitraries.longs().between(1L << 60, (1L << 60) + 1000))
                .list()
                .ofSize(ATOMS);
    }

    @Provide
    Arbitrary<List<Link>> links() {
        var atoms = Arbitraries.integers().between(0, ATOMS - 1);
        var factors = Arbitraries.of(1.0, 1.0, 0.95, 1 / 0.95, 1 / 3.0, 100.0, 1e-9);
        return Combinators.combine(atoms, atoms, factors, Arbitraries.of(0.0, 1e-7, 0.01))
                .as(Link::new)
                .filter(link -> link.low != link.high)
                .list()
                .ofMaxSize(10);
    }

    /** Made as a host makes it: chained once, which allows for our own rounding. */
    private static InequalityBound tightest(Link link, List<Long> values) {
        BigDecimal scaled = new BigDecimal(link.factor).multiply(BigDecimal.valueOf(values.get(link.high)));
        BigDecimal offset = BigDecimal.valueOf(values.get(link.low))
                .subtract(scaled)
                .subtract(new BigDecimal(link.slack).multiply(scaled.abs()));
        Measure low = measure(link.low);
        return new InequalityBound(low, low, 1, 0, 0)
                .through(new InequalityBound(
                        low, measure(link.high), link.factor, Math.nextUp(offset.doubleValue()), link.slack));
    }

    private static Measure measure(int atom) {
        return new Measure("t" + atom, atom, 0, false, false);
    }
}
