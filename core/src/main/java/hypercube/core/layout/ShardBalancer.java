package hypercube.core.layout;

import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Gives each shard to the one of its two holders that would end its work sooner, by their speeds and their queues. It is meant to
 * be asked about once a second, by one thread at a time. journal/decisions/two-holders.md has what its constants gain.
 */
public final class ShardBalancer {
    /** A member's queue counts beside the work that its shards will bring in so long. */
    private static final double HORIZON_NANOS = 2.5e9;

    /** A shard leaves its owner only for such a gain, since its deputy may have to work out verdicts anew. */
    private static final double LEAST_GAIN = 0.1;

    /** It returns even at a little loss, or it would stay away among equal members. */
    private static final double MOST_LOSS = 0.025;

    /** What a measurement still weighs when the next comes. */
    private static final double DECAY = 0.6;

    /** Each core is taken to have worked so long at the usual speed, so that a few short passes decide nothing. */
    private static final double PRIOR_NANOS = 2e8;

    /** Reductions borrow their memory as if all members had equal parts of the rows. */
    private static final double MOST_SHARES = 1.5;

    /** A move makes room for others, a few holders further on. */
    private static final int SWEEPS = 4;

    private final ShardHolders holders;
    private final int[] cores;
    private final double[] busyNanos;
    private final double[] usualNanos;
    private final int[] counts;
    private final BitSet atDeputies = new BitSet();
    private List<MemberLoad> loads;

    /** @param cores by member */
    public ShardBalancer(ShardHolders holders, int[] cores) {
        this.holders = holders;
        this.cores = cores;
        this.busyNanos = new double[cores.length];
        this.usualNanos = new double[cores.length];
        this.counts =
                IntStream.range(0, cores.length).map(holders.owners()::count).toArray();
        this.loads = Collections.nCopies(cores.length, MemberLoad.NONE);
    }

    /**
     * The shards that are now to be with their deputies. Each member keeps one at least, by which its speed is known.
     *
     * @param now by member
     * @param spares the shards that their deputies have
     */
    public BitSet balance(List<MemberLoad> now, BitSet spares) {
        for (int member = 0; member < cores.length; member++) {
            MemberLoad before = loads.get(member);
            busyNanos[member] = DECAY * busyNanos[member] + now.get(member).busyNanos() - before.busyNanos();
            usualNanos[member] = DECAY * usualNanos[member] + now.get(member).usualNanos() - before.usualNanos();
        }
        loads = now;
        double shardNanos =
                HORIZON_NANOS * IntStream.of(cores).sum() / holders.owners().shards();
        for (int sweep = 0; sweep < SWEEPS; sweep++) {
            spares.stream().forEach(shard -> place(shard, shardNanos));
        }
        return (BitSet) atDeputies.clone();
    }

    /** Where 1 is the average member's, for each core. */
    public double speed(int member) {
        double prior = PRIOR_NANOS * cores[member];
        return (usualNanos[member] + prior) / (busyNanos[member] + prior);
    }

    /** Under the latest placement. */
    public int shards(int member) {
        return counts[member];
    }

    private void place(int shard, double shardNanos) {
        boolean isAway = atDeputies.get(shard);
        int from = isAway ? holders.deputy(shard) : holders.owners().owner(shard);
        int to = holders.otherHolder(shard, from);
        double most = endNanos(from, counts[from] * shardNanos) * (isAway ? 1 + MOST_LOSS : 1 - LEAST_GAIN);
        if (counts[from] > 1
                && counts[to] < MOST_SHARES * holders.owners().count(to)
                && endNanos(to, (counts[to] + 1) * shardNanos) < most) {
            atDeputies.flip(shard);
            counts[from]--;
            counts[to]++;
        }
    }

    private double endNanos(int member, double comingNanos) {
        return (loads.get(member).queuedNanos() + comingNanos) / (speed(member) * cores[member]);
    }
}
