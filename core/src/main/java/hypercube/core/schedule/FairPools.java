package hypercube.core.schedule;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each analyst who has a query running a pool of Spark's fair scheduler, which shares the slots equally among pools.
 *
 * <p>Spark never forgets a pool, and sorts them all for every offer, so pools are numbered and reused. It breaks ties by
 * name, so the pools of interactive queries have names that come first.
 */
final class FairPools {
    private record Tenant(String analyst, boolean isInBatch) {
        Tenant(ScheduledQuery query) {
            this(query.demand.analyst(), query.isInBatch());
        }
    }

    private record Pool(int number, int queries) {}

    private final Map<Tenant, Pool> pools = new HashMap<>();
    private final BitSet taken = new BitSet();

    int size() {
        return pools.size();
    }

    /** How many queries run in the pool that this one would get. */
    int runningBeside(ScheduledQuery query) {
        Pool pool = pools.get(new Tenant(query));
        return pool == null ? 0 : pool.queries();
    }

    /** Returns the pool's name. */
    String enter(ScheduledQuery query) {
        Pool pool = pools.merge(
                new Tenant(query),
                new Pool(taken.nextClearBit(0), 1),
                (used, fresh) -> new Pool(used.number(), used.queries() + 1));
        taken.set(pool.number());
        return (query.isInBatch() ? "batch-" : "ad-hoc-") + pool.number();
    }

    void leave(ScheduledQuery query) {
        pools.compute(new Tenant(query), (tenant, pool) -> {
            taken.set(pool.number(), pool.queries() > 1);
            return pool.queries() > 1 ? new Pool(pool.number(), pool.queries() - 1) : null;
        });
    }
}
