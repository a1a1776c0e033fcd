package hypercube.core.vector.aggregate;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.List;

/** Keeps each group's least or greatest value, and perhaps another column of the same row. */
final class ExtremeAccumulator implements Accumulator {
    private final int ordering;
    private final int companion;
    private final boolean greatest;
    private final boolean exact;
    private final GroupValues extremes;

    /** Null if only the extremes are wanted. */
    private final GroupValues companions;

    ExtremeAccumulator(Aggregate.Extreme extreme, List<ValueKind> kinds) {
        this(extreme.column(), -1, extreme.greatest(), kinds);
    }

    ExtremeAccumulator(Aggregate.ExtremeBy extreme, List<ValueKind> kinds) {
        this(extreme.ordering(), extreme.column(), extreme.greatest(), kinds);
    }

    private ExtremeAccumulator(int ordering, int companion, boolean greatest, List<ValueKind> kinds) {
        this.ordering = ordering;
        this.companion = companion;
        this.greatest = greatest;
        this.exact = kinds.get(ordering) == ValueKind.EXACT;
        this.extremes = new GroupValues(kinds.get(ordering));
        this.companions = companion < 0 ? null : new GroupValues(kinds.get(companion));
    }

    @Override
    public void grow(int capacity) {
        columns().forEach(values -> values.grow(capacity));
    }

    @Override
    public void add(RowBatch batch, int[] groups) {
        WordColumn values = batch.values(ordering);
        if (Accumulator.areAllNull(values)) {
            return;
        }
        if (exact && companions == null && values.nulls() == null) {
            extremes.keepExtremes(values.words(), groups, batch.size(), greatest);
            return;
        }
        for (int row = 0; row < batch.size(); row++) {
            if (!values.isNull(row) && replaces(values, row, groups[row])) {
                extremes.set(groups[row], values, row);
                if (companions != null) {
                    companions.set(groups[row], batch.values(companion), row);
                }
            }
        }
    }

    @Override
    public List<WordColumn> results(int first, int count) {
        return columns().stream().map(values -> values.column(first, count)).toList();
    }

    @Override
    public int bytesPerGroup() {
        return columns().size() * GroupValues.BYTES_PER_GROUP;
    }

    @Override
    public long wideBytes() {
        return columns().stream().mapToLong(GroupValues::wideBytes).sum();
    }

    private boolean replaces(WordColumn values, int row, int group) {
        if (extremes.isNull(group)) {
            return true;
        }
        int order = extremes.compare(values, row, group);
        return order == 0 ? companions != null : order > 0 == greatest;
    }

    private List<GroupValues> columns() {
        return companions == null ? List.of(extremes) : List.of(companions, extremes);
    }
}
