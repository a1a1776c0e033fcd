package hypercube.core.reduce;

import hypercube.core.exchange.ByteReader;
import hypercube.core.exchange.ByteWriter;
import hypercube.core.exchange.PeerExchange;
import hypercube.core.exchange.PeerExchange.Step;
import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.ShardHolders;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The survivors of covering queries that one member keeps: those of the shards whose owner or deputy it is, so that
 * either can start a reduction from them. A later generation of the layout takes them over, so the loss of one machine costs no covering query.
 */
public final class CoverStore {
    private static final int BACKUP_STEP = Integer.MAX_VALUE - 1;

    private final ShardHolders holders;
    private final PeerExchange exchange;

    /** By reduction and shard. */
    private final Map<Long, Map<Integer, Map<AtomCopy, byte[]>>> covers = new ConcurrentHashMap<>();

    public CoverStore(ShardHolders holders, PeerExchange exchange) {
        this.holders = holders;
        this.exchange = exchange;
    }

    /**
     * Takes over from an earlier generation. Every member must be told to do this. Gives the reductions that every shard's
     * holders now have, and forgets the others.
     *
     * @param earlier this executor's store in that generation, if it had one
     * @param sources by shard, a member that was its owner or its deputy then, or {@link ShardAssignment#NOBODY}
     */
    public CompletableFuture<long[]> inherit(
            long operation, Optional<CoverStore> earlier, long[] reductions, int[] sources, PriorityThreadPool pool) {
        if (reductions.length == 0) {
            return CompletableFuture.completedFuture(reductions);
        }
        Map<Long, Map<Integer, Map<AtomCopy, byte[]>>> before =
                earlier.map(store -> Map.copyOf(store.covers)).orElse(Map.of());
        Arrays.stream(reductions).forEach(id -> covers.put(id, new ConcurrentHashMap<>()));
        var asking = new Step(operation, 0);
        var answering = new Step(operation, 1);
        exchange.divert(answering, this::take);
        var threads = pool.newAccount();
        return threads.forEach(
                        reductions.length,
                        at -> keepOrAskFor(
                                reductions[at], before.getOrDefault(reductions[at], Map.of()), sources, asking))
                .thenCompose(asked -> exchange.finish(asking))
                .thenCompose(requests -> threads.forEach(
                        requests.parts().size(), at -> answer(requests.parts().get(at), before, answering)))
                .thenCompose(answered -> exchange.finish(answering))
                .thenCompose(arrived -> exchange.addUp(
                        new Step(operation, 2),
                        Arrays.stream(reductions).map(this::lackingShards).toArray()))
                .thenApply(lacking -> keepWhole(reductions, lacking));
    }

    /**
     * Keeps a reduction's survivors, and sends each shard's to its other holder. Every member must do this, on a thread that may wait.
     * Gives the bytes that all of them have sent.
     *
     * @param survivors by shard
     */
    CompletableFuture<Long> keep(long reduction, Map<Integer, Map<AtomCopy, byte[]>> survivors) {
        covers.put(reduction, new ConcurrentHashMap<>(survivors));
        var step = new Step(reduction, BACKUP_STEP);
        exchange.divert(step, this::take);
        long bytes = 0;
        for (int shard : survivors.keySet()) {
            int other = holders.otherHolder(shard, exchange.self());
            if (other != ShardAssignment.NOBODY) {
                byte[] part = encode(reduction, shard, survivors.get(shard));
                exchange.post(other, step, part);
                bytes += part.length;
            }
        }
        return exchange.addUp(step, new long[] {bytes}).thenApply(sums -> sums[0]);
    }

    ShardHolders holders() {
        return holders;
    }

    Optional<Map<AtomCopy, byte[]>> survivors(long reduction, int shard) {
        return Optional.ofNullable(covers.get(reduction)).map(shards -> shards.get(shard));
    }

    void release(long reduction) {
        covers.remove(reduction);
    }

    private void keepOrAskFor(long reduction, Map<Integer, Map<AtomCopy, byte[]>> before, int[] sources, Step step) {
        int self = exchange.self();
        for (int shard = 0; shard < sources.length; shard++) {
            if (!isHolder(shard)) {
                continue;
            }
            if (before.containsKey(shard)) {
                covers.get(reduction).put(shard, before.get(shard));
            } else if (sources[shard] != ShardAssignment.NOBODY) {
                var request = new ByteWriter().number(reduction).number(shard).number(self);
                exchange.post(sources[shard], step, request.toArray());
            }
        }
    }

    private void answer(byte[] request, Map<Long, Map<Integer, Map<AtomCopy, byte[]>>> before, Step step) {
        var in = new ByteReader(request);
        long reduction = in.number();
        int shard = in.smallNumber();
        Map<AtomCopy, byte[]> survivors =
                before.getOrDefault(reduction, Map.of()).get(shard);
        if (survivors != null) {
            exchange.post(in.smallNumber(), step, encode(reduction, shard, survivors));
        }
    }

    private long lackingShards(long reduction) {
        return IntStream.range(0, holders.owners().shards())
                .filter(shard -> isHolder(shard) && survivors(reduction, shard).isEmpty())
                .count();
    }

    private boolean isHolder(int shard) {
        return holders.owners().owner(shard) == exchange.self() || holders.deputy(shard) == exchange.self();
    }

    private long[] keepWhole(long[] reductions, long[] lackingShards) {
        IntStream.range(0, reductions.length)
                .filter(at -> lackingShards[at] > 0)
                .forEach(at -> release(reductions[at]));
        return Arrays.stream(reductions).filter(covers::containsKey).toArray();
    }

    private static byte[] encode(long reduction, int shard, Map<AtomCopy, byte[]> survivors) {
        var out = new ByteWriter().number(reduction).number(shard);
        survivors.forEach((rows, set) ->
                out.number(rows.atom()).number(rows.copy()).number(set.length).append(set));
        return out.toArray();
    }

    private void take(byte[] part) {
        var in = new ByteReader(part);
        Map<Integer, Map<AtomCopy, byte[]>> shards = covers.get(in.number());
        int shard = in.smallNumber();
        Map<AtomCopy, byte[]> survivors = new HashMap<>();
        while (in.hasMore()) {
            survivors.put(new AtomCopy(in.smallNumber(), in.smallNumber()), in.bytes(in.smallNumber()));
        }
        if (shards != null) {
            shards.put(shard, survivors);
        }
    }
}
