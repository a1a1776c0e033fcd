package hypercube.core.schedule;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Decides which query starts next. Interactive queries go first, and a quarter of the places is kept for them. Among
 * them, the next is the oldest of an analyst who runs fewest. Batches share the {@link ConcurrencyWindow} equally, except
 * that one which is going to miss its deadline goes before the others.
 */
final class QueryQueue {
    private final Map<String, ScheduledQuery> all = new HashMap<>();
    private final List<ScheduledQuery> interactive = new ArrayList<>();
    private final Map<String, BatchQueue> batches = new LinkedHashMap<>();
    private final Set<ScheduledQuery> running = new LinkedHashSet<>();
    private final ConcurrencyWindow window = new ConcurrencyWindow();
    private final FairPools pools = new FairPools();
    private int most = Integer.MAX_VALUE;

    void limit(int most) {
        this.most = most;
    }

    Optional<ScheduledQuery> find(String id) {
        return Optional.ofNullable(all.get(id));
    }

    Optional<BatchQueue> batch(String id) {
        return Optional.ofNullable(batches.get(id));
    }

    Collection<ScheduledQuery> running() {
        return running;
    }

    int size() {
        return all.size();
    }

    int runningAnalysts() {
        return pools.size();
    }

    void submit(ScheduledQuery query, long nowMillis, Consumer<SchedulerDecision> decisions) {
        long own = query.isInBatch() ? 0 : count(interactive, query.user());
        if (query.isInBatch()) {
            BatchTerms terms = query.demand.batch().get();
            batches.computeIfAbsent(terms.id(), id -> new BatchQueue(terms, nowMillis))
                    .add(query);
        } else if (own < query.demand.user().mostWaiting() || own == 0 && mayRun(query)) {
            interactive.add(query);
        } else {
            String reason = "%s already has %d queries waiting. Try again when some have ended.";
            decisions.accept(new SchedulerDecision.RefuseQuery(query.id, reason.formatted(query.user(), own)));
            return;
        }
        all.put(query.id, query);
        startInteractive(decisions);
    }

    void end(String id) {
        ScheduledQuery query = all.remove(id);
        if (query == null) {
            return;
        }
        interactive.remove(query);
        if (running.remove(query)) {
            pools.leave(query);
        }
        query.demand.batch().ifPresent(terms -> {
            batches.get(terms.id()).remove(query);
            batches.values().removeIf(BatchQueue::isEmpty);
        });
    }

    void measured(ClusterReading reading, int cores) {
        window.adjust(reading.saturation(), runningInBatches(), cores);
    }

    void startWhatFits(int cores, long nowMillis, Consumer<SchedulerDecision> decisions) {
        startInteractive(decisions);
        int places = window.size(cores);
        while (running.size() < most && runningInBatches() < most - most / 4) {
            Optional<BatchQueue> next = batches.values().stream()
                    .filter(batch ->
                            hasPlace(batch, places) && batch.anyWaiting().anyMatch(this::mayRun))
                    .min(Comparator.comparing((BatchQueue batch) -> deadlineIfLate(batch, nowMillis))
                            .thenComparingInt(BatchQueue::running));
            if (next.isEmpty()) {
                return;
            }
            start(next.get().startNext(next.get().terms().parallel().orElse(places), nowMillis), decisions);
        }
    }

    private void startInteractive(Consumer<SchedulerDecision> decisions) {
        while (running.size() < most) {
            Optional<ScheduledQuery> next =
                    interactive.stream().filter(this::mayRun).min(Comparator.comparingInt(pools::runningBeside));
            if (next.isEmpty()) {
                return;
            }
            interactive.remove(next.get());
            start(next.get(), decisions);
        }
    }

    private void start(ScheduledQuery query, Consumer<SchedulerDecision> decisions) {
        running.add(query);
        query.pool = pools.enter(query);
        decisions.accept(new SchedulerDecision.StartQuery(query.id, query.pool));
    }

    /** Every batch may run one query, so that none stands still behind another. */
    private boolean hasPlace(BatchQueue batch, int places) {
        return batch.terms().parallel().isPresent()
                ? batch.running() < batch.terms().parallel().getAsInt()
                : runningInBatches() < places || batch.running() == 0;
    }

    private static Instant deadlineIfLate(BatchQueue batch, long nowMillis) {
        return batch.terms()
                .deadline()
                .filter(deadline -> batch.isLate(nowMillis))
                .orElse(Instant.MAX);
    }

    private boolean mayRun(ScheduledQuery query) {
        return count(running, query.user()) < query.demand.user().mostRunning();
    }

    private int runningInBatches() {
        return batches.values().stream().mapToInt(BatchQueue::running).sum();
    }

    private static long count(Collection<ScheduledQuery> queries, String user) {
        return queries.stream().filter(query -> query.user().equals(user)).count();
    }
}
