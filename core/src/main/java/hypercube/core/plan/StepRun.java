package hypercube.core.plan;

import hypercube.core.join.JoinOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Steps of a join order that stay together, and what they do for each tuple that enters them.
 *
 * <p>Of two runs that do not depend on each other, the one of lower rank had better come first (Ibaraki and Kameda,
 * 1984). So what drops tuples cheaply comes early, and what multiplies them comes late.
 *
 * @param growth the tuples that leave
 */
record StepRun(List<JoinOrder.Step> steps, double nanos, double growth) {
    private static final double MOST = 1e100;
    private static final double LEAST_NANOS = 1e-3;

    StepRun {
        nanos = Math.max(LEAST_NANOS, Math.min(MOST, nanos));
        growth = Math.min(MOST, growth);
    }

    /**
     * The cheapest way to interleave chains that do not depend on each other. In each chain, and in the result, the
     * ranks must ascend.
     */
    static List<StepRun> interleaved(List<List<StepRun>> chains) {
        if (chains.size() == 1) {
            return chains.get(0);
        }
        List<StepRun> all = new ArrayList<>();
        chains.forEach(all::addAll);
        all.sort(Comparator.comparingDouble(StepRun::rank));
        return all;
    }

    /** The same steps in the same order, with ascending ranks: a run is fused with any that would rather precede it. */
    static List<StepRun> fused(List<StepRun> chain) {
        List<StepRun> fused = new ArrayList<>();
        for (StepRun run : chain) {
            while (!fused.isEmpty() && fused.get(fused.size() - 1).rank() > run.rank()) {
                run = fused.remove(fused.size() - 1).then(run);
            }
            fused.add(run);
        }
        return fused;
    }

    /** What a chain costs for each tuple that enters it, if each that leaves it costs so much more. */
    static double nanos(List<StepRun> chain, double afterwards) {
        double nanos = afterwards;
        for (int at = chain.size() - 1; at >= 0; at--) {
            nanos = Math.min(MOST, chain.get(at).nanos + chain.get(at).growth * nanos);
        }
        return nanos;
    }

    private StepRun then(StepRun next) {
        List<JoinOrder.Step> both = new ArrayList<>(steps);
        both.addAll(next.steps);
        return new StepRun(both, nanos + growth * next.nanos, growth * next.growth);
    }

    private double rank() {
        return (growth - 1) / nanos;
    }
}
