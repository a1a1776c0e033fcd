package hypercube.core.vector.aggregate;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.keys.KeyChanges;
import hypercube.core.vector.keys.KeyColumns;
import hypercube.core.vector.spill.RowBuffer;

/** Aggregates one segment of an input that has each group's rows together. Its groups are too few to reserve memory. */
final class ClusteredAggregateOperator implements Operator {
    private static final int[] THE_ONE_GROUP = new int[RowBatch.MOST_ROWS];

    private final Operator input;
    private final KeyColumns keyColumns;
    private final OperatorContext context;
    private final RowBuffer keys;
    private final GroupStates states;
    private boolean consumed;
    private int givenGroups;

    ClusteredAggregateOperator(Operator input, Aggregation aggregation, OperatorContext context) {
        this.input = input;
        this.keyColumns = aggregation.keyColumns();
        this.context = context;
        this.keys = new RowBuffer(keyColumns.kinds());
        this.states = new GroupStates(aggregation.aggregates(), aggregation.inputKinds());
    }

    @Override
    public RowBatch next() {
        if (!consumed) {
            consumed = true;
            consumeInput();
        }
        RowBatch batch = states.resultsFrom(givenGroups, keys);
        givenGroups += batch == null ? 0 : batch.size();
        return batch;
    }

    @Override
    public void close() {
        input.close();
    }

    private void consumeInput() {
        var changes = new KeyChanges(keyColumns);
        for (RowBatch batch = input.next(); batch != null; batch = input.next()) {
            context.checkCancelled().run();
            if (keys.size() == 1 && keyColumns.kinds().isEmpty()) {
                states.add(batch, THE_ONE_GROUP);
            } else {
                add(batch, changes.next(batch));
            }
        }
        if (keys.size() == 0 && keyColumns.kinds().isEmpty()) {
            keys.add(RowBatch.of(1));
            states.makeRoomFor(1);
        }
    }

    private void add(RowBatch batch, long[] beginsGroup) {
        int[] groups = new int[batch.size()];
        int[] firstRows = new int[batch.size()];
        int lastKnown = keys.size() - 1;
        int newGroups = 0;
        for (int row = 0; row < groups.length; row++) {
            firstRows[newGroups] = row;
            newGroups += (int) beginsGroup[row];
            groups[row] = lastKnown + newGroups;
        }
        keys.addPicked(RowBatch.of(batch.size(), keyColumns.values(batch)), firstRows, newGroups);
        states.makeRoomFor(keys.size());
        states.add(batch, groups);
    }
}
