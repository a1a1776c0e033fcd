package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.ShardHolders;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;

/**
 * The shards in which one member works for one reduction, which may be others in each pass.
 *
 * <p>A pass sends its verdicts to the members that will have the twins in the next. So all members learn of a new placement one
 * pass ahead, and a shard that leaves has its live rows sent beside that pass's verdicts. No pass waits for a move.
 */
final class PlacedShards {
    private final ShardHolders holders;
    private final int self;
    private final IntFunction<ShardReduction> opener;

    /** By the shard's number, like the next. */
    private final Map<Integer, ShardReduction> open = new ConcurrentHashMap<>();

    /** What has been handed over, and is read when it is needed, so that the thread that receives messages does not. */
    private final Map<Integer, ByteReader> arrived = new ConcurrentHashMap<>();

    private BitSet atDeputies;
    private BitSet nextAtDeputies;
    private ShardAssignment now;
    private ShardAssignment next;

    /** @param opener gives a shard's state before the first pass */
    PlacedShards(ShardHolders holders, int self, BitSet atDeputies, IntFunction<ShardReduction> opener) {
        this.holders = holders;
        this.self = self;
        this.opener = opener;
        this.atDeputies = atDeputies;
        this.nextAtDeputies = atDeputies;
        this.now = holders.placing(atDeputies);
        this.next = now;
    }

    /** In this pass, like the next two. */
    ShardAssignment now() {
        return now;
    }

    BitSet atDeputies() {
        return atDeputies;
    }

    int places() {
        return now.count(self);
    }

    ShardAssignment next() {
        return next;
    }

    boolean willBeAt(BitSet deputies) {
        return nextAtDeputies.equals(deputies);
    }

    /** Whether any shard, of any member, changes its holder after this pass. */
    boolean areMoving() {
        return next != now;
    }

    int numberAt(int place) {
        return now.shard(self, place);
    }

    ShardReduction at(int place) {
        int number = numberAt(place);
        if (!open.containsKey(number)) {
            ShardReduction shard = opener.apply(number);
            ByteReader state = arrived.remove(number);
            if (state != null) {
                shard.takeOver(state);
            }
            open.put(number, shard);
        }
        return open.get(number);
    }

    /** For a shard whose pass has ended. */
    void handOverIfLeaving(int place, ObjIntConsumer<byte[]> toMember) {
        int number = numberAt(place);
        if (next.owner(number) != self) {
            var state = new ByteWriter().number(number);
            open.remove(number).handOver(state);
            toMember.accept(state.toArray(), next.owner(number));
        }
    }

    /**
     * Goes on to the next pass.
     *
     * @param handedOver all that the other members have sent this one
     * @param later the shards that are to be with their deputies in the pass after that, or null for no change
     */
    void advance(List<byte[]> handedOver, BitSet later) {
        handedOver.stream().map(ByteReader::new).forEach(state -> arrived.put(state.smallNumber(), state));
        now = next;
        atDeputies = nextAtDeputies;
        if (open.size() + arrived.size() != places()) {
            throw new IllegalStateException("The live rows of a shard have not come to its next holder");
        }
        if (later != null) {
            nextAtDeputies = later;
            next = holders.placing(later);
        }
    }

    void clear() {
        open.clear();
        arrived.clear();
    }
}
