package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.reduce.AtomCopy;
import hypercube.core.reduce.CoverSelector;
import hypercube.core.reduce.CoveringQuery;
import hypercube.core.reduce.ReductionPlan;
import hypercube.core.reduce.ReductionResult;
import hypercube.spark.layout.CoverCache;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/** A covering query that runs while shards move again and again, so that several generations follow it. */
class FollowedCoversTest {
    private static final CoveringQuery COVER = cover();
    private static final ReductionResult RESULT = new ReductionResult(List.of(), 0, 1, 0, 0, 0);

    private long reductions;

    @Test
    void itIsReducedAgainAfterALossAlthoughNobodyWaitedInTheGenerationBetween() {
        var first = new Generation(null);
        first.member();
        var second = new Generation(first);
        var third = new Generation(second);
        var member = third.member();

        first.lose();
        assertEquals(0, second.started);
        assertEquals(1, third.started);
        third.finish();
        assertTrue(member.isDone() && !member.isCompletedExceptionally());
        assertEquals(Set.of(), second.open);
    }

    @Test
    void itIsReducedOnceAndTheGenerationBetweenStaysOpenUntilThen() {
        var first = new Generation(null);
        first.member();
        var second = new Generation(first);
        var third = new Generation(second);
        var member = third.member();
        second.covers.close();
        assertFalse(second.open.isEmpty());

        first.finish();
        assertTrue(member.isDone() && !member.isCompletedExceptionally());
        assertEquals(0, second.started + third.started);
        assertEquals(Set.of(), second.open);
    }

    @Test
    void everyMemberEndsWhateverTheOrderOfEvents() {
        for (int seed = 0; seed < 3000; seed++) {
            var random = new Random(7919L * seed);
            var generations = new ArrayList<>(List.of(new Generation(null)));
            List<CompletableFuture<?>> members = new ArrayList<>();
            for (int event = 0; event < 12; event++) {
                Generation latest = generations.get(generations.size() - 1);
                Generation any = generations.get(random.nextInt(generations.size()));
                switch (random.nextInt(7)) {
                    case 0, 1 -> members.add(latest.member());
                    case 2, 3 -> {
                        generations.add(new Generation(latest));
                        generations.get(generations.size() - 1).getsWholeCovers = random.nextInt(4) > 0;
                        latest.covers.close();
                    }
                    case 4 -> any.lose();
                    case 5 -> any.abandoned.complete(null);
                    default -> any.finish();
                }
            }
            generations.forEach(Generation::finish);
            assertTrue(members.stream().allMatch(CompletableFuture::isDone), "seed " + seed);
        }
    }

    private static CoveringQuery cover() {
        var hop = new ReductionPlan.Relation(0, 100, List.of(), List.of(), ReductionPlan.Relation.ANY_COPY);
        var link = ReductionPlan.Link.of(List.of(new AtomCopy(0, 1), new AtomCopy(1, 0)));
        var limits = new ReductionPlan.Limits(0, 0, 0, true);
        var plan = new ReductionPlan(List.of(hop, hop), List.of(link), List.of(), List.of(), null, limits);
        return new CoverSelector(List.of(plan, plan), atom -> 1, limits, List.of(), true)
                .covers()
                .get(0);
    }

    private final class Generation implements CoverCache.Host {
        final CoverCache covers = new CoverCache(this, Long.MAX_VALUE);
        final CompletableFuture<Void> abandoned = new CompletableFuture<>();
        final Set<Long> open = new HashSet<>();
        int started;
        boolean getsWholeCovers = true;

        private final Map<Long, CompletableFuture<ReductionResult>> running = new HashMap<>();
        private boolean isLost;

        Generation(Generation earlier) {
            if (earlier != null) {
                covers.inherit(earlier.covers);
            }
        }

        CompletableFuture<Object> member() {
            return covers.using(COVER, abandoned, (id, result) -> CompletableFuture.completedFuture(id));
        }

        void finish() {
            List.copyOf(running.values()).forEach(reduction -> reduction.complete(RESULT));
        }

        void lose() {
            isLost = true;
            List.copyOf(running.keySet()).forEach(this::release);
        }

        @Override
        public Seq<String> executors() {
            return CollectionConverters.asScala(List.of("0", "1")).toSeq();
        }

        @Override
        public Tuple2<Object, CompletableFuture<ReductionResult>> reduce(ReductionPlan plan, Seq<Object> tables) {
            long id = ++reductions;
            return new Tuple2<>(id, reduceAs(id, plan, tables));
        }

        @Override
        public CompletableFuture<ReductionResult> reduceAs(long id, ReductionPlan plan, Seq<Object> tables) {
            started++;
            open.add(id);
            var outcome = new CompletableFuture<ReductionResult>();
            running.put(id, outcome);
            return isLost ? CompletableFuture.failedFuture(new IllegalStateException("Lost")) : outcome;
        }

        @Override
        public CompletableFuture<scala.collection.immutable.Set<Object>> inheritCovers(Seq<Object> finished) {
            return isLost
                    ? CompletableFuture.failedFuture(new IllegalStateException("Lost"))
                    : CompletableFuture.completedFuture(finished.toList()
                            .take(getsWholeCovers ? finished.size() : 0)
                            .toSet());
        }

        @Override
        public void holdFor(long id) {
            open.add(id);
        }

        @Override
        public void release(long id) {
            open.remove(id);
            running.getOrDefault(id, new CompletableFuture<>())
                    .completeExceptionally(new IllegalStateException("Ended"));
        }
    }
}
