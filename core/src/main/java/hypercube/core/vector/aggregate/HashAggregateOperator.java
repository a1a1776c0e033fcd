package hypercube.core.vector.aggregate;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.keys.KeyMemo;
import hypercube.core.vector.keys.KeyTable;
import hypercube.core.vector.spill.MemoryReservation;

/**
 * Aggregates rows that come in any order.
 *
 * <p>Once memory is refused, the groups that it has go on taking their rows, and the rows of all other groups go to
 * {@link SpilledGroups}. So no group is ever split, and each sees its rows in their order, whenever memory ran short.
 */
final class HashAggregateOperator implements Operator {
    private final Operator input;
    private final Aggregation aggregation;
    private final KeyColumns keyColumns;
    private final int depth;
    private final OperatorContext context;
    private final MemoryReservation memory;

    /** Both are null once their groups have been given. */
    private KeyTable table;

    private GroupStates states;

    /** Null while all groups fit in memory. */
    private SpilledGroups spilled;

    private boolean consumed;
    private int givenGroups;

    /** @param depth how often the input's rows have been spilled */
    HashAggregateOperator(Operator input, Aggregation aggregation, int depth, OperatorContext context) {
        this.input = input;
        this.aggregation = aggregation;
        this.keyColumns = aggregation.keyColumns();
        this.depth = depth;
        this.context = context;
        this.memory = new MemoryReservation(context.memory());
        this.table = new KeyTable(keyColumns.kinds());
        this.states = new GroupStates(aggregation.aggregates(), aggregation.inputKinds());
    }

    @Override
    public RowBatch next() {
        context.checkCancelled().run();
        if (!consumed) {
            consumed = true;
            consumeInput();
        }
        RowBatch batch = table == null ? null : states.resultsFrom(givenGroups, table.keys());
        if (batch != null) {
            givenGroups += batch.size();
            return batch;
        }
        releaseGroups();
        return spilled == null ? null : spilled.next();
    }

    @Override
    public void close() {
        try (input) {
            releaseGroups();
            if (spilled != null) {
                spilled.close();
            }
        }
    }

    private void consumeInput() {
        int[] groups = new int[RowBatch.MOST_ROWS];
        var known = new KeyMemo(keyColumns, table::insert);
        for (RowBatch batch = input.next(); batch != null; batch = input.next()) {
            context.checkCancelled().run();
            if (!reserveFor(spilled == null ? batch.size() : 0) && spilled == null) {
                spilled = new SpilledGroups(aggregation, depth, context);
            }
            if (spilled == null) {
                known.number(batch, groups);
                states.makeRoomFor(table.size());
                states.add(batch, groups);
            } else {
                table.find(keyColumns.values(batch), batch.size(), groups);
                addOrSpill(batch, groups);
            }
        }
    }

    /** The first batch is always taken, so that each round of spilling leaves fewer groups. */
    private boolean reserveFor(int newGroups) {
        long bytes = table.bytesAfter(newGroups) + states.bytesFor(table.size() + newGroups);
        boolean granted = bytes <= MemoryReservation.UNRESERVED_BYTES || memory.tryGrowTo(bytes);
        return granted && !table.isFull() || table.size() == 0;
    }

    private void addOrSpill(RowBatch batch, int[] groups) {
        int[] known = new int[batch.size()];
        int[] unknown = new int[batch.size()];
        int knownCount = 0;
        for (int row = 0; row < batch.size(); row++) {
            known[knownCount] = row;
            unknown[row - knownCount] = row;
            groups[knownCount] = groups[row];
            knownCount += groups[row] == KeyTable.ABSENT ? 0 : 1;
        }
        if (knownCount > 0) {
            states.add(batch.take(known, knownCount), groups);
        }
        if (knownCount < batch.size()) {
            spilled.add(batch.take(unknown, batch.size() - knownCount));
        }
    }

    private void releaseGroups() {
        table = null;
        states = null;
        memory.close();
    }
}
