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
 * Decides which query starts next. There are two sides, the interactive queries and the batches, and a running query is
 * never put back. So a quarter of the places is kept for each side, and a free place goes to the side that runs fewer.
 *
 * <p>Among interactive queries, the next is the oldest of an analyst who runs fewest. Batches share the {@link
 * ConcurrencyWindow} equally, except that one which is going to miss its deadline goes before the others.
 *
 * <p>The window is sized for reductions. So a large cluster has some <i>extra places</i> beside it, for queries that are
 * past their reductions and for those that are so long that they must begin at once.
 */
final class QueryQueue {
    private static final int CORES_FOR_AN_EXTRA_PLACE = 10;

    private final Map<String, ScheduledQuery> all = new HashMap<>();
    private final List<ScheduledQuery> interactive = new ArrayList<>();
    private final Map<String, BatchQueue> batches = new LinkedHashMap<>();
    private final Set<ScheduledQuery> running = new LinkedHashSet<>();
    private final Map<String, Integer> runningByUser = new HashMap<>();
    private final Map<String, Integer> runningByAnalyst = new HashMap<>();
    private final Map<String, Integer> inHandByAnalyst = new HashMap<>();
    private final ConcurrencyWindow window = new ConcurrencyWindow();
    private int leastLimit = Integer.MAX_VALUE;
    private int mostLimit = Integer.MAX_VALUE;
    private int cores = 1;
    private boolean isPaused;
    private boolean wasLastInteractive;

    void limit(int least, int most) {
        leastLimit = least;
        mostLimit = most;
    }

    void pause(boolean isPaused) {
        this.isPaused = isPaused;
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

    /** The queries in hand, which are those that wait or run. */
    int size() {
        return all.size();
    }

    int analystsInHand() {
        return inHandByAnalyst.size();
    }

    void submit(ScheduledQuery query, long nowMillis, Consumer<SchedulerDecision> decisions) {
        if (query.isInBatch()) {
            BatchTerms terms = query.demand.batch().get();
            batches.computeIfAbsent(terms.id(), id -> new BatchQueue(terms, nowMillis))
                    .add(query);
        } else {
            // A place that has just been left goes to those who were waiting.
            startWhatFits(nowMillis, decisions);
            long own = interactive.stream()
                    .filter(other -> other.user().equals(query.user()))
                    .count();
            if (own >= query.demand.user().mostWaiting() && (own > 0 || !mayRun(query))) {
                String reason = "%s already has %d queries waiting. Try again when some have ended.";
                decisions.accept(new SchedulerDecision.RefuseQuery(query.id, reason.formatted(query.user(), own)));
                return;
            }
            interactive.add(query);
        }
        all.put(query.id, query);
        count(inHandByAnalyst, query.demand.analyst(), 1);
    }

    void end(String id) {
        ScheduledQuery query = all.remove(id);
        if (query == null) {
            return;
        }
        count(inHandByAnalyst, query.demand.analyst(), -1);
        interactive.remove(query);
        if (running.remove(query)) {
            count(runningByUser, query.user(), -1);
            count(runningByAnalyst, query.demand.analyst(), -1);
        }
        query.demand.batch().ifPresent(terms -> {
            batches.get(terms.id()).remove(query);
            batches.values().removeIf(BatchQueue::isEmpty);
        });
    }

    void measured(ClusterReading reading) {
        cores = reading.cores();
        window.adjust(reading.saturation(), placesInWindow(), cores);
    }

    void startWhatFits(long nowMillis, Consumer<SchedulerDecision> decisions) {
        while (!isPaused && running.size() < limit()) {
            Optional<ScheduledQuery> next = isTurnOfBatches()
                    ? takeFromBatch(nowMillis).or(this::takeInteractive)
                    : takeInteractive().or(() -> takeFromBatch(nowMillis));
            if (next.isEmpty()) {
                return;
            }
            start(next.get(), decisions);
        }
    }

    /** Sides that run equally many take turns, so that they can share even a single place. */
    private boolean isTurnOfBatches() {
        int lead = runningInteractive() - runningInBatches();
        return lead > 0 || lead == 0 && wasLastInteractive;
    }

    private int limit() {
        return Math.max(leastLimit, Math.min(mostLimit, 2 * cores));
    }

    private int limitOfASide() {
        return limit() - limit() / 4;
    }

    private Optional<ScheduledQuery> takeInteractive() {
        if (runningInteractive() >= limitOfASide()) {
            return Optional.empty();
        }
        Optional<ScheduledQuery> next = interactive.stream()
                .filter(this::mayRun)
                .min(Comparator.comparingInt(query -> runningByAnalyst.getOrDefault(query.demand.analyst(), 0)));
        next.ifPresent(interactive::remove);
        return next;
    }

    private Optional<ScheduledQuery> takeFromBatch(long nowMillis) {
        if (runningInBatches() >= limitOfASide()) {
            return Optional.empty();
        }
        int places = Math.min(window.size(cores), limitOfASide());
        return batches.values().stream()
                .filter(batch ->
                        batch.anyWaiting().filter(this::mayRun).isPresent() && hasPlace(batch, places, nowMillis))
                .min(Comparator.comparing((BatchQueue batch) -> deadlineIfLate(batch, nowMillis))
                        .thenComparingInt(BatchQueue::running))
                .map(batch -> batch.startNext(batch.terms().parallel().orElse(places), nowMillis));
    }

    private void start(ScheduledQuery query, Consumer<SchedulerDecision> decisions) {
        running.add(query);
        wasLastInteractive = !query.isInBatch();
        count(runningByUser, query.user(), 1);
        count(runningByAnalyst, query.demand.analyst(), 1);
        decisions.accept(new SchedulerDecision.StartQuery(query.id));
    }

    /** Every batch may run one query, so that none stands still behind another. */
    private boolean hasPlace(BatchQueue batch, int places, long nowMillis) {
        return batch.terms().parallel().isPresent()
                ? batch.running() < batch.terms().parallel().getAsInt()
                : placesInWindow() < places
                        || batch.placesTaken() == 0
                        || placesTaken() < places + extraPlaces() && batch.hasOutsized(places, nowMillis);
    }

    private static Instant deadlineIfLate(BatchQueue batch, long nowMillis) {
        return batch.terms()
                .deadline()
                .filter(deadline -> batch.isLate(nowMillis))
                .orElse(Instant.MAX);
    }

    private boolean mayRun(ScheduledQuery query) {
        return runningByUser.getOrDefault(query.user(), 0) < query.demand.user().mostRunning();
    }

    private int runningInteractive() {
        return running.size() - runningInBatches();
    }

    private int runningInBatches() {
        return batches.values().stream().mapToInt(BatchQueue::running).sum();
    }

    private int placesTaken() {
        return batches.values().stream().mapToInt(BatchQueue::placesTaken).sum();
    }

    private int placesInWindow() {
        int reduced =
                batches.values().stream().mapToInt(BatchQueue::placesOfReduced).sum();
        return placesTaken() - Math.min(reduced, extraPlaces());
    }

    private int extraPlaces() {
        return cores / CORES_FOR_AN_EXTRA_PLACE;
    }

    private static void count(Map<String, Integer> counts, String key, int change) {
        counts.merge(key, change, (count, more) -> count + more == 0 ? null : count + more);
    }
}
