package hypercube.core.vector.join;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.Operator;
import hypercube.core.vector.OperatorContext;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import hypercube.core.vector.VectorExpression;
import hypercube.core.vector.keys.SpilledPartitions;
import hypercube.core.vector.sort.SortKey;
import hypercube.core.vector.sort.SortedRuns;
import hypercube.core.vector.spill.SpilledRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * A join whose build input does not fit in memory. Both inputs are dealt out by their keys until each part fits. A part
 * that cannot be split, such as one heavy key's, is joined a tableful at a time. Rows carry their numbers in a last
 * column, by which the parts' results are merged into the order that the join has in memory.
 */
final class SpilledJoin implements Operator {
    private final HashJoin numbered;
    private final int probeNumberColumn;
    private final PairCondition condition;
    private final OperatorContext context;
    private final SpilledRows allBuildRows;
    private final SortedRuns results;
    private Operator merged;

    SpilledJoin(HashJoin join, PairCondition condition, OperatorContext context) {
        this.numbered = new HashJoin(
                join.kind(),
                withNumber(join.probeKinds()),
                join.probeKeys(),
                withNumber(join.buildKinds()),
                join.buildKeys(),
                join.orderColumn(),
                join.alternatives());
        this.probeNumberColumn = join.probeKinds().size();
        this.condition = ignoringNumbers(condition);
        this.context = context;
        this.allBuildRows = new SpilledRows(numbered.buildKinds(), context);
        this.results = new SortedRuns(numbered.resultKinds(), resultOrder(), context);
    }

    void addBuildRows(RowBatch batch) {
        addNumbered(batch, allBuildRows);
    }

    /** Does all the work but the last merge. */
    void run(Operator probe, Operator restOfBuild) {
        try (var allProbeRows = new SpilledRows(numbered.probeKinds(), context)) {
            drainNumbered(restOfBuild, allBuildRows);
            drainNumbered(probe, allProbeRows);
            if (numbered.buildKeys().length == 0 || numbered.kind() == JoinKind.NULL_AWARE_ANTI) {
                joinByTablefuls(allProbeRows, allBuildRows);
            } else {
                joinByParts(allProbeRows, allBuildRows, 0);
            }
        }
        allBuildRows.close();
        merged = results.merge();
    }

    @Override
    public RowBatch next() {
        RowBatch batch = merged.next();
        return batch == null ? null : withoutNumbers(batch, numbered.kind().givesPairs());
    }

    @Override
    public void close() {
        allBuildRows.close();
        results.close();
    }

    private void joinByParts(SpilledRows probe, SpilledRows build, int depth) {
        try (var probeParts = new SpilledPartitions(numbered.probeKinds(), numbered.probeKey(), depth, context);
                var buildParts = new SpilledPartitions(numbered.buildKinds(), numbered.buildKey(), depth, context)) {
            deal(build, buildParts);
            deal(probe, probeParts);
            for (int part = 0; part < SpilledPartitions.COUNT; part++) {
                try (SpilledRows probePart = probeParts.partition(part);
                        SpilledRows buildPart = buildParts.partition(part)) {
                    boolean hasHeavyKey = buildPart.size() > build.size() * 0.9;
                    if (hasHeavyKey) {
                        joinByTablefuls(probePart, buildPart);
                    } else if (!joinIfFitting(probePart, buildPart)) {
                        joinByParts(probePart, buildPart, depth + 1);
                    }
                }
            }
        }
    }

    private boolean joinIfFitting(SpilledRows probe, SpilledRows build) {
        try (var table = new JoinTable(numbered, context.memory())) {
            boolean fits = table.fill(build.read(), condition, context.checkCancelled());
            if (fits) {
                table.index(condition, context.checkCancelled());
                results.add(probing(numbered.kind(), probe.read(), table));
            }
            return fits;
        }
    }

    /** The probe rows that have met no partner so far are handed on from each table to the next, and last to none. */
    private void joinByTablefuls(SpilledRows probe, SpilledRows build) {
        JoinKind kind = numbered.kind();
        boolean needsLoneRows = kind.keepsLoneProbeRows() || !kind.givesPairs();
        Operator buildRows = build.read();
        SpilledRows lone = probe;
        try {
            while (true) {
                try (var table = new JoinTable(numbered, context.memory())) {
                    table.fill(buildRows, condition, context.checkCancelled());
                    table.index(condition, context.checkCancelled());
                    if (table.size() == 0) {
                        results.add(probing(kind, lone.read(), table));
                        return;
                    }
                    addMatches(probe, lone, table);
                    if (needsLoneRows) {
                        Operator loneBefore = lone == probe ? probe.read() : lone.readAndDelete();
                        lone = new SpilledRows(numbered.probeKinds(), context);
                        lone.drain(probing(JoinKind.ANTI, loneBefore, table));
                    }
                }
            }
        } finally {
            lone.close();
        }
    }

    /** The results that are certain, whatever the other tables hold. */
    private void addMatches(SpilledRows probe, SpilledRows lone, JoinTable table) {
        JoinKind kind = numbered.kind();
        if (kind.givesPairs()) {
            results.add(
                    probing(kind.keepsLoneBuildRows() ? JoinKind.BUILD_OUTER : JoinKind.INNER, probe.read(), table));
        } else if (kind == JoinKind.SEMI) {
            results.add(probing(kind, lone.read(), table));
        } else if (kind == JoinKind.EXISTENCE) {
            results.add(probing(kind, probing(JoinKind.SEMI, lone.read(), table), table));
        }
    }

    private Operator probing(JoinKind kind, Operator probe, JoinTable table) {
        return new ProbeOperator(kind, probe, table, condition, context);
    }

    private List<SortKey> resultOrder() {
        var order = new ArrayList<>(List.of(new SortKey(probeNumberColumn, ValueKind.EXACT, false, false)));
        if (numbered.kind().givesPairs()) {
            order.addAll(numbered.buildOrder(probeNumberColumn + 1));
            order.add(SortKey.ascending(numbered.resultKinds().size() - 1, ValueKind.EXACT));
        }
        return order;
    }

    private PairCondition ignoringNumbers(PairCondition own) {
        return new PairCondition(
                own.test() == null ? null : ignoringNumbers(own.test()),
                own.bounds(),
                own.copies() == null ? null : () -> ignoringNumbers(own.copies().get()));
    }

    private VectorExpression ignoringNumbers(VectorExpression test) {
        return new VectorExpression() {
            @Override
            public WordColumn evaluate(RowBatch pairs) {
                return test.evaluate(withoutNumbers(pairs, true));
            }

            @Override
            public int select(RowBatch pairs, int[] passing) {
                return test.select(withoutNumbers(pairs, true), passing);
            }
        };
    }

    private RowBatch withoutNumbers(RowBatch batch, boolean hasBuildColumns) {
        var columns = new ArrayList<>(batch.columns());
        if (hasBuildColumns) {
            columns.remove(columns.size() - 1);
        }
        columns.remove(probeNumberColumn);
        return new RowBatch(batch.size(), columns);
    }

    private static List<ValueKind> withNumber(List<ValueKind> kinds) {
        return Stream.concat(kinds.stream(), Stream.of(ValueKind.EXACT)).toList();
    }

    private static void addNumbered(RowBatch batch, SpilledRows rows) {
        long[] numbers =
                LongStream.range(rows.size(), rows.size() + batch.size()).toArray();
        rows.add(batch.beside(RowBatch.of(batch.size(), new WordColumn(numbers, null, null))));
    }

    private static void drainNumbered(Operator input, SpilledRows rows) {
        for (RowBatch batch = input.next(); batch != null; batch = input.next()) {
            addNumbered(batch, rows);
        }
        input.close();
    }

    private static void deal(SpilledRows rows, SpilledPartitions parts) {
        try (Operator reader = rows.readAndDelete()) {
            for (RowBatch batch = reader.next(); batch != null; batch = reader.next()) {
                parts.add(batch);
            }
        }
        parts.finish();
    }
}
