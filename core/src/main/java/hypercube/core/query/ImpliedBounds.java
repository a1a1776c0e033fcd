package hypercube.core.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** What bounds imply through chains: from t3 <= t2 and t2 <= t1 + 7, that t3 <= t1 + 7. */
public final class ImpliedBounds {
    /** Any choice is sound. Slopes that differ only by rounding count as equal, so that the offset decides. */
    private static final Comparator<InequalityBound> TIGHTER = Comparator.<InequalityBound>comparingDouble(
                    bound -> (float) bound.factor())
            .thenComparingDouble(InequalityBound::offset);

    private ImpliedBounds() {}

    /** The stated bounds, and for each pair of measures the best that a chain of them gives. */
    public static List<InequalityBound> closure(List<InequalityBound> stated) {
        return closure(stated, measure -> true);
    }

    /** The same, of such chains as have only the accepted measures between their ends. */
    public static List<InequalityBound> closure(List<InequalityBound> stated, Predicate<Measure> mayBeInside) {
        Map<List<Measure>, InequalityBound> best = new LinkedHashMap<>();
        stated.forEach(bound -> offer(best, bound));
        for (Measure middle : measures(stated).stream().filter(mayBeInside).toList()) {
            var into = best.values().stream()
                    .filter(bound -> bound.high().equals(middle))
                    .toList();
            var onward = best.values().stream()
                    .filter(bound -> bound.low().equals(middle))
                    .toList();
            into.forEach(first -> onward.forEach(second -> offer(best, first.through(second))));
        }
        var all = new LinkedHashSet<>(best.values());
        all.addAll(stated);
        all.removeIf(bound -> bound.low().atom() == bound.high().atom());
        return new ArrayList<>(all);
    }

    public static List<Measure> measures(List<InequalityBound> bounds) {
        return bounds.stream()
                .flatMap(bound -> Stream.of(bound.low(), bound.high()))
                .distinct()
                .toList();
    }

    private static void offer(Map<List<Measure>, InequalityBound> best, InequalityBound bound) {
        if (bound.isSound() && !bound.low().equals(bound.high())) {
            best.merge(
                    List.of(bound.low(), bound.high()), bound, (old, now) -> TIGHTER.compare(now, old) < 0 ? now : old);
        }
    }
}
