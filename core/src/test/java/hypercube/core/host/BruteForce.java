package hypercube.core.host;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The oracle: tries every row of each atom in turn. It shares nothing with the engine, and ignores the bounds. */
public final class BruteForce {
    private static final int MAX_TRIES = 1_000_000;
    private static final int MAX_TUPLES = 20_000;

    private final Problem problem;
    private final JoinQuery query;
    private final Row[] chosen;
    private final Problem.Tuple tuple;
    private final Map<Long, Long> answer = new HashMap<>();
    private int tries;
    private int tuples;

    /** How often each tuple is in the answer, by its digest; empty if that is too much work. */
    public static Optional<Map<Long, Long>> join(Problem problem) {
        var search = new BruteForce(problem);
        return search.extend(0) ? Optional.of(search.answer) : Optional.empty();
    }

    private BruteForce(Problem problem) {
        this.problem = problem;
        this.query = problem.query();
        this.chosen = new Row[query.size()];
        this.tuple = (atom, column) -> chosen[atom].word(column);
    }

    private boolean extend(int atom) {
        if (atom == query.size()) {
            answer.merge(problem.digest(tuple), 1L, Long::sum);
            return ++tuples < MAX_TUPLES;
        }
        long[][] demands = demands(atom);
        for (Row row : problem.tables().get(query.atom(atom).source())) {
            chosen[atom] = row;
            boolean joins = meets(row, demands) && problem.filters().get(atom).test(row) && passes(atom);
            if (++tries > MAX_TRIES || joins && !extend(atom + 1)) {
                return false;
            }
        }
        return true;
    }

    /** The pairs of a column and the word that the earlier atoms demand in it. */
    private long[][] demands(int atom) {
        List<long[]> demands = new ArrayList<>();
        for (Atom.Key key : query.atom(atom).keys()) {
            int first = 0;
            while (!query.atom(first).holds(key.variable())) {
                first++;
            }
            if (first < atom) {
                demands.add(new long[] {
                    key.column(), tuple.word(first, query.atom(first).column(key.variable()))
                });
            }
        }
        return demands.toArray(long[][]::new);
    }

    private static boolean meets(Row row, long[][] demands) {
        for (long[] demand : demands) {
            if (row.word((int) demand[0]) != demand[1]) {
                return false;
            }
        }
        return true;
    }

    /** The conditions whose last atom this is. */
    private boolean passes(int atom) {
        for (int condition = 0; condition < query.conditions().size(); condition++) {
            boolean due = query.conditions().get(condition).atoms() >>> atom == 1;
            if (due && !problem.conditions().get(condition).test(tuple)) {
                return false;
            }
        }
        return true;
    }
}
