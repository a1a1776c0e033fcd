package hypercube.core.reduce;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RangeFilter;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;

/** Tells from a sample of each table about what part of it passes an atom's own filters. Any thread may ask. */
public final class SampledSelectivity implements ToDoubleFunction<ReductionPlan.Relation> {
    private final List<ColumnarRows> samples;
    private final Function<Callable<long[]>, Optional<long[]>> inTime;
    private final Map<Long, long[]> passing = new ConcurrentHashMap<>();

    /**
     * @param samples by table
     * @param inTime evaluates a predicate, or gives nothing if that takes too long. It is then taken to pass every row
     */
    public SampledSelectivity(List<ColumnarRows> samples, Function<Callable<long[]>, Optional<long[]>> inTime) {
        this.samples = samples;
        this.inTime = inTime;
    }

    @Override
    public double applyAsDouble(ReductionPlan.Relation atom) {
        return RowSets.count(passingRows(atom))
                / Math.max(1.0, samples.get(atom.table()).size());
    }

    /** Those of the table's sample. */
    long[] passingRows(ReductionPlan.Relation atom) {
        ColumnarRows sample = samples.get(atom.table());
        long[] rows = RowSets.all(sample.size());
        for (RangeFilter range : atom.ranges()) {
            rows = range.column() < sample.columns().length ? range.keep(sample, rows) : rows;
        }
        for (RowPredicate predicate : atom.predicates()) {
            long[] own = passing.computeIfAbsent(
                    predicate.id(),
                    id -> inTime.apply(() -> evaluate(predicate, sample)).orElseGet(() -> RowSets.all(sample.size())));
            rows = RowSets.keep(rows, row -> RowSets.has(own, row));
        }
        return rows;
    }

    /** A predicate that raises an error without its guards, or that reads a fact, is taken to pass every row. */
    private static long[] evaluate(RowPredicate predicate, ColumnarRows sample) {
        if (Arrays.stream(predicate.columns()).anyMatch(column -> column >= sample.columns().length)) {
            return RowSets.all(sample.size());
        }
        var columns = Arrays.stream(predicate.columns())
                .mapToObj(column -> sample.columns()[column])
                .toArray(WordColumn[]::new);
        try {
            var test = predicate.compile().apply(new ColumnarRows(sample.size(), columns));
            return RowSets.keep(RowSets.all(sample.size()), test);
        } catch (RuntimeException raised) {
            return RowSets.all(sample.size());
        }
    }
}
