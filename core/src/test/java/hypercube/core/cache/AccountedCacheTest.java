package hypercube.core.cache;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AccountedCacheTest {
    private final AccountedCache cache = new AccountedCache(100);
    private final List<String> evicted = new ArrayList<>();

    private final class Named implements AccountedCache.Item {
        final String name;
        boolean isWorthKeeping = true;
        int rank;

        Named(String name) {
            this.name = name;
        }

        AccountedCache.Lease lease(long bytes) {
            var lease = cache.lease(this);
            cache.charge(this, bytes);
            return lease;
        }

        @Override
        public void evicted() {
            assertFalse(Thread.holdsLock(cache));
            evicted.add(name);
        }

        @Override
        public boolean isWorthKeeping() {
            return isWorthKeeping;
        }

        @Override
        public int rank() {
            return rank;
        }
    }

    private final Named a = new Named("a");
    private final Named b = new Named("b");
    private final Named c = new Named("c");

    @Test
    void theItemThatWasUsedLongestAgoGoesFirst() {
        a.lease(40).close();
        b.lease(40).close();
        a.lease(40).close();
        c.lease(40);
        assertEquals(List.of("b"), evicted);
        assertEquals(80, cache.heldBytes());
    }

    @Test
    void leasesOverdrawTheAccountUntilTheLastOfThemEnds() {
        var first = a.lease(80);
        var second = a.lease(80);
        b.lease(80);
        first.close();
        first.close();
        assertEquals(160, cache.heldBytes());
        second.close();
        assertEquals(List.of("a"), evicted);
    }

    @Test
    void anItemThatIsNotWorthKeepingGoesWithItsLastLease() {
        a.isWorthKeeping = false;
        var first = a.lease(1);
        a.lease(1).close();
        assertTrue(cache.holds(a));
        first.close();
        assertEquals(List.of("a"), evicted);
        assertEquals(0, cache.heldBytes());
    }

    @Test
    void noItemMakesRoomForALowerRank() {
        a.rank = c.rank = 1;
        a.lease(60).close();
        b.lease(90);
        assertEquals(List.of(), evicted);
        c.lease(60);
        assertEquals(List.of("a"), evicted);
    }

    @Test
    void aLeaseOfAForgottenItemDoesNotEndALaterOne() {
        a.isWorthKeeping = false;
        var stale = a.lease(50);
        cache.forget(a);
        a.lease(30);
        stale.close();
        assertTrue(cache.isLeased(a));
        assertEquals(30, cache.heldBytes());
    }
}
