package hypercube.core.layout;

import static hypercube.core.layout.ShardAssignment.NOBODY;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The two members that may hold each shard. Its owner always does. Its <i>deputy</i> keeps the survivors of covering queries,
 * and gets a <i>spare</i> copy of the shard where there is room. See journal/decisions/two-holders.md.
 */
public final class ShardHolders implements Serializable {
    private static final long serialVersionUID = 1;

    private final ShardAssignment owners;
    private final int[] deputies;

    private ShardHolders(ShardAssignment owners, int[] deputies) {
        this.owners = owners;
        this.deputies = deputies;
    }

    /**
     * Puts each deputy in another rack than the owner if there is one. A member's shards get as many different deputies as can
     * be, so that its work spreads thinly, and every member is the deputy of about as many.
     *
     * @param racks by member, its rack, or else its host
     * @param former by shard, a member that is to stay its deputy if it suits, or {@link ShardAssignment#NOBODY}
     */
    public static ShardHolders of(ShardAssignment owners, List<String> racks, int[] former) {
        var choice = new Choice(owners, racks.stream().mapToInt(racks::indexOf).toArray());
        IntStream.range(0, owners.shards()).forEach(shard -> choice.keep(shard, former[shard]));
        IntStream.range(0, owners.shards()).forEach(choice::complete);
        return new ShardHolders(owners, choice.deputies);
    }

    public ShardAssignment owners() {
        return owners;
    }

    /** {@link ShardAssignment#NOBODY} if there is only one member. */
    public int deputy(int shard) {
        return deputies[shard];
    }

    /** Given either of the two. */
    public int otherHolder(int shard, int member) {
        return member == deputies[shard] ? owners.owner(shard) : deputies[shard];
    }

    /** The placement in which these shards are with their deputies, and the others with their owners. */
    public ShardAssignment placing(BitSet atDeputies) {
        if (atDeputies.isEmpty()) {
            return owners;
        }
        int[] members = new int[deputies.length];
        Arrays.setAll(members, shard -> atDeputies.get(shard) ? deputies[shard] : owners.owner(shard));
        return new ShardAssignment(members, owners.members());
    }

    private static final class Choice {
        final int[] deputies;

        private final ShardAssignment owners;
        private final int[] racks;
        private final boolean hasOneRack;
        private final int[] counts;

        /** By owner and deputy. */
        private final int[][] shared;

        Choice(ShardAssignment owners, int[] racks) {
            this.owners = owners;
            this.racks = racks;
            this.hasOneRack = IntStream.of(racks).allMatch(rack -> rack == racks[0]);
            this.counts = new int[racks.length];
            this.shared = new int[racks.length][racks.length];
            this.deputies =
                    IntStream.range(0, owners.shards()).map(any -> NOBODY).toArray();
        }

        void keep(int shard, int member) {
            if (member != NOBODY && suits(shard, member) && counts[member] <= deputies.length / counts.length + 1) {
                appoint(shard, member);
            }
        }

        void complete(int shard) {
            int best = NOBODY;
            long least = Long.MAX_VALUE;
            for (int member = 0; deputies[shard] == NOBODY && member < counts.length; member++) {
                long chance = WordHash.route((long) shard * counts.length + member) >>> 44;
                long rank = (long) shared[owners.owner(shard)][member] << 40 | (long) counts[member] << 20 | chance;
                if (suits(shard, member) && rank < least) {
                    least = rank;
                    best = member;
                }
            }
            if (best != NOBODY) {
                appoint(shard, best);
            }
        }

        private boolean suits(int shard, int member) {
            return hasOneRack ? member != owners.owner(shard) : racks[member] != racks[owners.owner(shard)];
        }

        private void appoint(int shard, int member) {
            deputies[shard] = member;
            counts[member]++;
            shared[owners.owner(shard)][member]++;
        }
    }
}
