package hypercube.core.vector.join;

import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;

/** Joins in memory if the build input fits, and otherwise by way of scratch files. */
final class HashJoinOperator implements Operator {
    private final HashJoin join;
    private final PairCondition condition;
    private final ProbePreview probe;
    private final Operator build;
    private final OperatorContext context;
    private JoinTable table;
    private Operator joined;
    private boolean isClosed;

    HashJoinOperator(HashJoin join, PairCondition condition, Operator probe, Operator build, OperatorContext context) {
        this.join = join;
        this.condition = condition;
        this.probe = new ProbePreview(join, probe, context);
        this.build = build;
        this.context = context;
    }

    /** The table goes as soon as the last row has, so that the operators above can have its memory. */
    @Override
    public RowBatch next() {
        if (isClosed) {
            return null;
        }
        if (joined == null) {
            start();
        }
        RowBatch batch = joined.next();
        if (batch == null) {
            close();
        }
        return batch;
    }

    @Override
    public void close() {
        isClosed = true;
        dropTable();
        if (joined != null) {
            joined.close();
            joined = null;
        }
        probe.close();
        build.close();
    }

    private void start() {
        Operator wanted = probe.thin(build);
        table = new JoinTable(join, context.memory());
        if (table.fill(wanted, condition, context.checkCancelled())) {
            build.close();
            table.index(condition, context.checkCancelled());
            joined = join.probe(probe, table, condition, context);
            return;
        }
        var spilled = new SpilledJoin(join, condition, context);
        joined = spilled;
        for (int first = 0; first < table.size(); first += RowBatch.MOST_ROWS) {
            spilled.addBuildRows(table.rows().batchFrom(first));
        }
        dropTable();
        spilled.run(probe, wanted);
    }

    private void dropTable() {
        if (table != null) {
            table.close();
            table = null;
        }
    }
}
