package hypercube.core.vector.join;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.sort.SortKey;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * A join on any number of keys, or none. A null key has no partner.
 *
 * <p>The result is in the probe input's order, with the lone build rows last. Build rows come by their order column,
 * and then as they were read. None of this depends on whether the join spilled.
 *
 * @param orderColumn the build column with which the condition's bounded values rise, or {@link #NO_ORDER}
 * @param alternatives if there are any, the condition holds only of pairs that agree in at least one of them
 */
public record HashJoin(
        JoinKind kind,
        List<ValueKind> probeKinds,
        int[] probeKeys,
        List<ValueKind> buildKinds,
        int[] buildKeys,
        int orderColumn,
        List<AlternativeKey> alternatives)
        implements Serializable {
    public static final int NO_ORDER = -1;

    /** A join without alternative keys. */
    public HashJoin(
            JoinKind kind,
            List<ValueKind> probeKinds,
            int[] probeKeys,
            List<ValueKind> buildKinds,
            int[] buildKeys,
            int orderColumn) {
        this(kind, probeKinds, probeKeys, buildKinds, buildKeys, orderColumn, List.of());
    }

    public List<ValueKind> resultKinds() {
        var kinds = new ArrayList<>(probeKinds);
        if (kind.givesPairs()) {
            kinds.addAll(buildKinds);
        } else if (kind == JoinKind.EXISTENCE) {
            kinds.add(ValueKind.EXACT);
        }
        return kinds;
    }

    /** Reads the build input when the first batch is asked for, and spills both inputs if that does not fit. */
    public Operator open(Operator probe, Operator build, PairCondition condition, OperatorContext context) {
        return new HashJoinOperator(this, condition, probe, build, context);
    }

    /** Joins with a table that the caller holds, and that other tasks may be probing too. */
    public Operator probe(Operator probe, JoinTable table, PairCondition condition, OperatorContext context) {
        return new ProbeOperator(kind, probe, table, condition, context);
    }

    /** The key that all partners agree in. */
    AlternativeKey commonKey() {
        return new AlternativeKey(probeKeys, buildKeys);
    }

    KeyColumns probeKey() {
        return KeyColumns.of(probeKinds, probeKeys);
    }

    KeyColumns buildKey() {
        return KeyColumns.of(buildKinds, buildKeys);
    }

    /** The order of the build rows, where their columns come after so many others. */
    List<SortKey> buildOrder(int earlierColumns) {
        return orderColumn == NO_ORDER
                ? List.of()
                : List.of(SortKey.ascending(earlierColumns + orderColumn, buildKinds.get(orderColumn)));
    }
}
