package hypercube.core.reduce;

import hypercube.core.layout.LayoutSpec;
import hypercube.core.reduce.PassCounts.Figure;
import hypercube.core.reduce.ShardOperation.Revise;
import hypercube.core.reduce.ShardOperation.Sample;
import hypercube.core.reduce.ShardOperation.SeedMasks;
import hypercube.core.reduce.ShardOperation.Settle;
import hypercube.core.reduce.ShardOperation.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * What the passes so far have told of each atom: in which copies its live rows are known, and how many they are there.
 * The copies differ, and each has all the rows that are needed.
 */
final class LiveCounts {
    /** A set that has less than this part of another's weight is worth passing on. */
    static final double SHRUNK = 0.8;

    private static final class Copy {
        final AtomCopy name;
        long tableKeys;
        long tableHeavyKeys;

        boolean isKnown;
        boolean isMasked;

        long rows;
        long maskBits;
        long heavyKeys;

        Copy(AtomCopy name) {
            this.name = name;
        }

        void forgetMasks() {
            isMasked = false;
            maskBits = rows * Long.SIZE;
        }
    }

    private final ReductionPlan plan;
    private final Copy[][] copies;
    private final long[] filteredRows;
    private final boolean[] isEmpty;

    /** The copies to which a transfer is on its way. Until it has been counted, their figures are only ceilings. */
    private List<AtomCopy> awaited = List.of();

    LiveCounts(ReductionPlan plan) {
        this.plan = plan;
        this.copies = new Copy[plan.atoms().size()][LayoutSpec.MOST_COPIES];
        this.filteredRows = new long[copies.length];
        this.isEmpty = new boolean[copies.length];
        for (int atom = 0; atom < copies.length; atom++) {
            for (int copy = 0; copy < LayoutSpec.MOST_COPIES; copy++) {
                copies[atom][copy] = new Copy(new AtomCopy(atom, copy));
            }
        }
    }

    void learn(List<ShardOperation> pass, PassCounts counts) {
        awaited.stream().filter(this::isKnown).forEach(rows -> count(rows, counts));
        awaited = new ArrayList<>();
        for (ShardOperation done : pass) {
            if (done instanceof Sample sample) {
                sample.alike().forEach(atom -> learnSample(atom, sample.alike().get(0), counts));
            } else if (done instanceof SeedMasks seed) {
                seed.component().forEach(this::forgetMasks);
                seed.atoms().forEach(rows -> at(rows).isMasked = true);
            } else if (done instanceof Revise revise) {
                for (ShardOperation.SemiJoin semiJoin : revise.semiJoins()) {
                    revise.ends().get(semiJoin.target()).forEach(rows -> at(rows).isMasked |= semiJoin.carriesMasks());
                }
            }
            done.changes().forEach(rows -> count(rows, counts));
        }
        for (ShardOperation done : pass) {
            if (done instanceof Transfer transfer) {
                expect(at(transfer.from()), at(transfer.to()));
            }
        }
        spreadEmptiness();
    }

    /** Takes effect at once, since the shards do it first in the next pass. */
    void settle(Settle settle) {
        for (int atom : settle.atoms()) {
            forgetMasks(atom);
            for (Copy copy : copies[atom]) {
                copy.isKnown &= settle.kept().contains(copy.name);
            }
        }
    }

    /** Whether none of the atom's rows is needed, whatever its copies still hold. */
    boolean isEmpty(int atom) {
        return isEmpty[atom];
    }

    List<AtomCopy> withoutEmpty(List<AtomCopy> atoms) {
        return atoms.stream().filter(rows -> !isEmpty[rows.atom()]).toList();
    }

    boolean isKnown(int atom) {
        return fewest(atom) != null;
    }

    boolean isKnown(AtomCopy rows) {
        return at(rows).isKnown;
    }

    boolean isMasked(AtomCopy rows) {
        return at(rows).isMasked;
    }

    boolean isAwaited(AtomCopy rows) {
        return awaited.contains(rows);
    }

    boolean awaitsAny(List<Integer> atoms) {
        return awaited.stream().anyMatch(rows -> !isEmpty[rows.atom()] && atoms.contains(rows.atom()));
    }

    long filteredRows(int atom) {
        return filteredRows[atom];
    }

    /** The distinct keys of the whole table, without the heavy ones. */
    long tableKeys(AtomCopy rows) {
        return at(rows).tableKeys;
    }

    /** For a known copy. */
    long rows(AtomCopy rows) {
        return isEmpty[rows.atom()] ? 0 : at(rows).rows;
    }

    /** In the copy that has fewest. For an atom that no pass has looked at, it is what the sample suggests. */
    long rows(int atom) {
        AtomCopy fewest = fewest(atom);
        return isEmpty[atom] ? 0 : fewest == null ? filteredRows[atom] : at(fewest).rows;
    }

    long rows(List<AtomCopy> atoms) {
        long sum = 0;
        for (AtomCopy rows : atoms) {
            sum += rows(rows.atom());
        }
        return sum;
    }

    /** How much is still possible: the rows, each with all the bits of a mask or only with those that it has left. */
    long weight(AtomCopy rows, boolean byMasks) {
        return isEmpty[rows.atom()] ? 0 : byMasks ? at(rows).maskBits : at(rows).rows * Long.SIZE;
    }

    /** The heavy keys that may have a live row. */
    long heavyKeys(AtomCopy rows) {
        return at(rows).isKnown ? at(rows).heavyKeys : at(rows).tableHeavyKeys;
    }

    /** Null if no pass has looked at the atom. */
    AtomCopy fewest(int atom) {
        return least(atom, copy -> copy.rows);
    }

    /** Null if no pass has looked at the atom. */
    AtomCopy lightest(int atom) {
        return least(atom, copy -> copy.maskBits);
    }

    /** The next transfer that brings a known atom's best set to this copy. */
    Optional<ShardOperation> update(AtomCopy rows) {
        Copy lightest = at(lightest(rows.atom()));
        Copy own = at(rows);
        if (own.isKnown && lightest.maskBits >= SHRUNK * own.maskBits && lightest.rows >= SHRUNK * own.rows) {
            return Optional.empty();
        }
        return Optional.of(Transfer.towards(lightest.name, rows.copy()));
    }

    private void learnSample(int atom, int sampled, PassCounts counts) {
        filteredRows[atom] = counts.get(new AtomCopy(sampled, 0), Figure.FILTERED_ROWS);
        for (int copy = 0; copy < LayoutSpec.MOST_COPIES; copy++) {
            copies[atom][copy].tableKeys = counts.get(new AtomCopy(sampled, copy), Figure.TABLE_KEYS);
            copies[atom][copy].tableHeavyKeys = counts.get(new AtomCopy(sampled, copy), Figure.HEAVY_KEYS);
        }
    }

    private void count(AtomCopy rows, PassCounts counts) {
        Copy copy = at(rows);
        copy.isKnown = true;
        copy.rows = counts.get(rows, Figure.ROWS);
        copy.maskBits = counts.get(rows, Figure.MASK_BITS);
        copy.heavyKeys = counts.get(rows, Figure.HEAVY_KEYS);
        isEmpty[rows.atom()] |= copy.rows == 0;
    }

    private void expect(Copy from, Copy to) {
        to.rows = to.isKnown ? Math.min(from.rows, to.rows) : from.rows;
        to.maskBits = to.isKnown ? Math.min(from.maskBits, to.maskBits) : from.maskBits;
        to.heavyKeys = heavyKeys(to.name);
        to.isMasked |= from.isMasked;
        to.isKnown = true;
        awaited.add(to.name);
    }

    private void forgetMasks(int atom) {
        for (Copy copy : copies[atom]) {
            copy.forgetMasks();
        }
    }

    /** An end without rows empties all the atoms of its link, and sources without rows empty their target. */
    private void spreadEmptiness() {
        for (boolean hasSpread = true; hasSpread; ) {
            hasSpread = false;
            for (ReductionPlan.Link link : plan.links()) {
                for (List<AtomCopy> end : link.ends()) {
                    hasSpread |= areEmpty(end) && empty(link.atoms());
                }
            }
            for (ReductionPlan.Lookup lookup : plan.lookups()) {
                hasSpread |= areEmpty(lookup.sources()) && empty(List.of(lookup.target()));
            }
        }
    }

    boolean areEmpty(List<AtomCopy> atoms) {
        for (AtomCopy rows : atoms) {
            if (!isEmpty[rows.atom()]) {
                return false;
            }
        }
        return true;
    }

    /** Returns whether that is news. */
    private boolean empty(List<AtomCopy> atoms) {
        boolean isNews = !areEmpty(atoms);
        atoms.forEach(rows -> isEmpty[rows.atom()] = true);
        return isNews;
    }

    /** Of equals it is the earliest, so that a set which has reached the first copy is passed on from there. */
    private AtomCopy least(int atom, ToLongFunction<Copy> figure) {
        Copy least = null;
        for (Copy copy : copies[atom]) {
            if (copy.isKnown && (least == null || figure.applyAsLong(copy) < figure.applyAsLong(least))) {
                least = copy;
            }
        }
        return least == null ? null : least.name;
    }

    private Copy at(AtomCopy rows) {
        return copies[rows.atom()][rows.copy()];
    }
}
