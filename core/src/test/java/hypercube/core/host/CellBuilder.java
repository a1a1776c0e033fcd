package hypercube.core.host;

import hypercube.core.join.AtomCursor;
import hypercube.core.join.JoinOrder;
import hypercube.core.join.LocalJoin;
import hypercube.core.query.Atom;
import hypercube.core.query.AtomColumn;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import hypercube.core.shuffle.InMemoryCell;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordHash;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a join down atom by atom, runs it as one cell, and counts its work. */
public final class CellBuilder {
    /** A condition on a word of one atom and a word of another. */
    public interface PairTest {
        boolean passes(long left, long right);
    }

    /** @param digest the sum of a hash of each tuple's listed columns */
    public record Answer(long tuples, long digest) {}

    /** @param tests how often the host was asked about a condition */
    public record Work(Answer answer, long partialTuples, long tests, JoinOrder order) {}

    private record Check(AtomColumn left, AtomColumn right, boolean late, PairTest test) {}

    private final List<long[][]> tables = new ArrayList<>();
    private final List<Boolean> listed = new ArrayList<>();
    private final List<Set<AtomColumn>> variables = new ArrayList<>();
    private final List<Check> checks = new ArrayList<>();
    /** Those that the join needs no condition for. */
    private final List<Check> equalities = new ArrayList<>();

    private final List<InequalityBound> bounds = new ArrayList<>();
    private final boolean hashesKeys;
    private long tests;

    /** @param hashesKeys whether each equality must be confirmed, as those of strings are */
    public CellBuilder(boolean hashesKeys) {
        this.hashesKeys = hashesKeys;
    }

    /** Adds an atom, and returns its columns. */
    public AtomColumn[] atom(boolean isListed, long[]... columns) {
        tables.add(columns);
        listed.add(isListed);
        return IntStream.range(0, columns.length)
                .mapToObj(column -> new AtomColumn(tables.size() - 1, column))
                .toArray(AtomColumn[]::new);
    }

    public void equal(AtomColumn left, AtomColumn right) {
        Set<AtomColumn> variable = new HashSet<>(List.of(left, right));
        variables.stream()
                .filter(known -> known.contains(left) || known.contains(right))
                .forEach(variable::addAll);
        variables.removeIf(variable::containsAll);
        variables.add(variable);
        (hashesKeys ? checks : equalities).add(new Check(left, right, true, (one, other) -> one == other));
    }

    /** {@code low <= high + offset}, as a bound and its condition. */
    public void atMost(AtomColumn low, AtomColumn high, long offset) {
        bounds.add(new InequalityBound(measure(low), measure(high), 1, offset, 1e-14));
        checks.add(new Check(low, high, true, (one, other) -> one <= other + offset));
    }

    /** A condition that implies no bound. */
    public void where(AtomColumn left, AtomColumn right, PairTest test) {
        checks.add(new Check(left, right, false, test));
    }

    public long rows() {
        return tables.stream().mapToLong(columns -> columns[0].length).sum();
    }

    public Work run() {
        return run(1024);
    }

    public Work run(int batchRows) {
        tests = 0;
        var chunks = IntStream.range(0, tables.size())
                .mapToObj(atom -> List.of(chunk(atom)))
                .toList();
        LocalJoin join =
                new InMemoryCell(query(), chunks).start(new Host(), batchRows).orElseThrow();
        long tuples = 0;
        long digest = 0;
        while (join.next()) {
            tuples += join.count();
            digest += join.count() * digest(column -> word(join.cursors(), column));
        }
        return new Work(new Answer(tuples, digest), join.partialTuples(), tests, join.order());
    }

    /** The oracle. A condition's error counts only for a tuple that no other condition rejects. */
    public Answer bruteForce() {
        return extend(new int[tables.size()], 0, null);
    }

    private Answer extend(int[] rows, int atom, ArithmeticException raised) {
        ToLongFunction<AtomColumn> words = column -> tables.get(column.atom())[column.column()][rows[column.atom()]];
        if (atom == rows.length && raised != null) {
            throw raised;
        } else if (atom == rows.length) {
            return new Answer(1, digest(words));
        }
        var answer = new Answer(0, 0);
        List<Check> due = Stream.concat(equalities.stream(), checks.stream())
                .filter(check -> Math.max(check.left.atom(), check.right.atom()) == atom)
                .toList();
        for (rows[atom] = 0; rows[atom] < tables.get(atom)[0].length; rows[atom]++) {
            ArithmeticException error = raised;
            boolean passes = true;
            for (Check check : due) {
                try {
                    passes = passes && check.test.passes(words.applyAsLong(check.left), words.applyAsLong(check.right));
                } catch (ArithmeticException thrown) {
                    error = thrown;
                }
            }
            Answer more = passes ? extend(rows, atom + 1, error) : new Answer(0, 0);
            answer = new Answer(answer.tuples + more.tuples, answer.digest + more.digest);
        }
        return answer;
    }

    private long digest(ToLongFunction<AtomColumn> words) {
        long digest = 0;
        for (int atom = 0; atom < tables.size(); atom++) {
            for (int column = 0; listed.get(atom) && column < tables.get(atom).length; column++) {
                digest = WordHash.route(digest + words.applyAsLong(new AtomColumn(atom, column)));
            }
        }
        return digest;
    }

    private static long word(AtomCursor[] cursors, AtomColumn column) {
        AtomCursor cursor = cursors[column.atom()];
        return cursor.column(column.column()).words()[cursor.row()];
    }

    private JoinQuery query() {
        return new JoinQuery(
                IntStream.range(0, tables.size()).mapToObj(this::described).toList(),
                IntStream.range(0, variables.size())
                        .mapToObj(index -> "v" + index)
                        .toList(),
                checks.stream()
                        .map(check -> JoinQuery.Condition.on(List.of(check.left, check.right), check.late))
                        .toList(),
                bounds);
    }

    private Atom described(int atom) {
        List<Atom.Key> keys = new ArrayList<>();
        for (int variable = 0; variable < variables.size(); variable++) {
            for (AtomColumn held : variables.get(variable)) {
                if (held.atom() == atom) {
                    keys.add(new Atom.Key(variable, held.column()));
                }
            }
        }
        var columns = IntStream.range(0, tables.get(atom).length).boxed().toList();
        return new Atom("t" + atom, atom, keys, columns, listed.get(atom));
    }

    private InputChunk chunk(int atom) {
        int size = tables.get(atom)[0].length;
        long[][] live = new long[tables.size()][];
        live[atom] = RowSets.all(size);
        WordColumn[] columns = Arrays.stream(tables.get(atom))
                .map(words -> new WordColumn(words, null, null))
                .toArray(WordColumn[]::new);
        return new InputChunk(new ColumnarRows(size, columns), live, new long[tables.size()]);
    }

    private static Measure measure(AtomColumn column) {
        return new Measure("t" + column.atom() + "." + column.column(), column.atom(), column.column(), false, false);
    }

    private final class Host implements LocalJoin.Host {
        @Override
        public BooleanSupplier condition(int condition, AtomCursor[] cursors) {
            Check check = checks.get(condition);
            return () -> {
                tests++;
                return check.test.passes(word(cursors, check.left), word(cursors, check.right));
            };
        }

        @Override
        public void yieldToOthers() {}

        @Override
        public void stopIfCancelled() {}
    }
}
