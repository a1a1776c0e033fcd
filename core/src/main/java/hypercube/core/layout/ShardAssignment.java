package hypercube.core.layout;

import java.io.Serializable;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Which of a layout's members, the executors that hold it, has each shard. A member keeps its shards in ascending order. */
public final class ShardAssignment implements Serializable {
    /** Stands for a member where there is none. */
    public static final int NOBODY = -1;

    private static final long serialVersionUID = 1;
    private static final double WORTH_MOVING = 1.25;

    private final int[] owners;
    private final int[] places;
    private final int[][] shardsOf;

    /** What travels. The rest is worked out again. */
    private record Owners(char[] owners, int members) implements Serializable {
        private Object readResolve() {
            return new ShardAssignment(
                    IntStream.range(0, owners.length).map(at -> owners[at]).toArray(), members);
        }
    }

    /** The members take the shards in turn. */
    public ShardAssignment(int shards, int members) {
        this(IntStream.range(0, shards).map(shard -> shard % members).toArray(), members);
    }

    ShardAssignment(int[] owners, int members) {
        this.owners = owners;
        int[] counts = new int[members];
        places = new int[owners.length];
        for (int shard = 0; shard < owners.length; shard++) {
            places[shard] = counts[owners[shard]]++;
        }
        shardsOf = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
        for (int shard = 0; shard < owners.length; shard++) {
            shardsOf[owners[shard]][places[shard]] = shard;
        }
    }

    /**
     * Gives each member a shard, and the rest so that the last member to finish a pass does so as early as can be. Within
     * that, as many shards as possible stay where they are.
     *
     * @param holders by shard, the member that has it already, or {@link #NOBODY}
     * @param speeds by member, in any unit
     */
    public static ShardAssignment balanced(int[] holders, double[] speeds) {
        int[] room = quotas(holders, speeds);
        int[] owners = new int[holders.length];
        for (int shard = 0; shard < owners.length; shard++) {
            boolean stays = holders[shard] != NOBODY && room[holders[shard]] > 0;
            owners[shard] = stays ? holders[shard] : NOBODY;
            if (stays) {
                room[owners[shard]]--;
            }
        }
        for (int shard = 0, member = 0; shard < owners.length; shard++) {
            for (; owners[shard] == NOBODY; member = (member + 1) % room.length) {
                if (room[member] > 0) {
                    room[member]--;
                    owners[shard] = member;
                }
            }
        }
        return new ShardAssignment(owners, speeds.length);
    }

    /** Leaves every shard where it is, unless one has no holder or a member has none. It is then {@link #balanced}. */
    public static ShardAssignment leaving(int[] holders, double[] speeds) {
        boolean isWhole = IntStream.of(holders).noneMatch(member -> member == NOBODY)
                && IntStream.of(holders).distinct().count() == speeds.length;
        return isWhole ? new ShardAssignment(holders.clone(), speeds.length) : balanced(holders, speeds);
    }

    /** Whether other counts would end a pass much sooner, or give much more to a member that is fast again. */
    public boolean isUnbalanced(double[] speeds) {
        var best = balanced(owners, speeds);
        return longestPass(speeds) > WORTH_MOVING * best.longestPass(speeds)
                || IntStream.range(0, members()).anyMatch(member -> best.count(member) > 1.5 * count(member) + 1);
    }

    public int shards() {
        return owners.length;
    }

    public int members() {
        return shardsOf.length;
    }

    public int owner(int shard) {
        return owners[shard];
    }

    /** The shard's place among those of its owner. */
    public int place(int shard) {
        return places[shard];
    }

    public int shard(int member, int place) {
        return shardsOf[member][place];
    }

    public int count(int member) {
        return shardsOf[member].length;
    }

    private double longestPass(double[] speeds) {
        return IntStream.range(0, members())
                .mapToDouble(member -> count(member) / speeds[member])
                .max()
                .orElseThrow();
    }

    private static int[] quotas(int[] holders, double[] speeds) {
        int[] held = new int[speeds.length];
        Arrays.stream(holders).filter(member -> member != NOBODY).forEach(member -> held[member]++);
        int[] quotas = new int[speeds.length];
        var next = new PriorityQueue<Integer>(Comparator.<Integer>comparingDouble(
                        member -> quotas[member] == 0 ? 0 : (quotas[member] + 1) / speeds[member])
                .thenComparing(member -> held[member] <= quotas[member])
                .thenComparing(member -> member));
        IntStream.range(0, speeds.length).forEach(next::add);
        for (int shard = 0; shard < holders.length; shard++) {
            int member = next.remove();
            quotas[member]++;
            next.add(member);
        }
        return quotas;
    }

    private Object writeReplace() {
        char[] narrow = new char[owners.length];
        for (int shard = 0; shard < narrow.length; shard++) {
            narrow[shard] = (char) owners[shard];
        }
        return new Owners(narrow, members());
    }
}
