package hypercube.gateway.night;

import hypercube.core.error.CodedException;
import hypercube.gateway.BackgroundThreads;
import hypercube.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.commons.lang3.function.Failable;

/**
 * The rule by which one owner's named nights expire. A night stays while it is recent: among the last few, or young, or
 * running. It also stays while {@code result_changes} needs it for a recent night, for a query's latest result, or for its next.
 */
public record NightRetention(int keepLast, Duration keepYoungerThan) {
    private static final int QUERIES_AT_ONCE = 16;

    /** A night saves its log every second. One that has been silent for this long has lost its process. */
    private static final Duration LONGEST_SILENCE = Duration.ofMinutes(2);

    public static boolean isRunning(NamedNight night, Instant now) throws IOException {
        return isRunning(night.logUnlessDamaged(), now);
    }

    static boolean isAlive(Instant logSaved, Instant now) {
        return logSaved.isAfter(now.minus(LONGEST_SILENCE));
    }

    /** @param nights the latest first */
    public List<NamedNight> due(Store store, List<NamedNight> nights, Instant now) throws IOException {
        Map<NamedNight, Set<String>> queriesOfRecent = new HashMap<>();
        Set<String> queriesOfOthers = new HashSet<>();
        int counted = 0;
        for (NamedNight night : nights) {
            Optional<BatchSummary> log = night.logUnlessDamaged();
            if (counted < keepLast || isYoung(night, now) || isRunning(log, now)) {
                queriesOfRecent.put(night, night.queries(log));
            } else {
                queriesOfOthers.addAll(night.queries(log));
            }
            counted += log.isPresent() ? 1 : 0;
        }
        var needed = new ConcurrentLinkedQueue<ResultSeries.Entry>();
        var failed = new ConcurrentLinkedQueue<NamedNight>();
        BackgroundThreads.forEach(List.copyOf(queriesOfOthers), QUERIES_AT_ONCE, Failable.asConsumer(query -> {
            var series = new ResultSeries(store, query, nights);
            needed.addAll(neededForTheLatest(series, nights));
            needed.addAll(neededForTheRecent(series, query, nights, queriesOfRecent));
            failed.addAll(failuresAfterTheLatest(series, query, nights));
        }));
        var kept = new HashSet<>(queriesOfRecent.keySet());
        kept.addAll(failed);
        needed.forEach(result -> result.night().ifPresent(kept::add));
        return nights.stream().filter(night -> !kept.contains(night)).toList();
    }

    /**
     * Records the results of the nights that are about to go, each with the next night that stays.
     *
     * @param nights all of one owner's, the latest first
     * @param areDropped whether their own results are to be forgotten, as if they had never run
     */
    public static void recordExpiry(List<NamedNight> nights, List<NamedNight> going, boolean areDropped)
            throws IOException {
        Set<NamedNight> gone = Set.copyOf(going);
        var gap = new ExpiredResults(Map.of());
        for (int place = nights.size() - 1; place >= 0; place--) {
            NamedNight night = nights.get(place);
            if (gone.contains(night)) {
                gap = areDropped
                        ? recordOfDropped(night).followedBy(gap)
                        : resultsOf(night)
                                .followedBy(ExpiredResults.before(night))
                                .followedBy(gap);
            } else {
                gap.addTo(night);
                gap = new ExpiredResults(Map.of());
            }
        }
    }

    /** Dropping a night is the way to be rid of a damaged record. */
    private static ExpiredResults recordOfDropped(NamedNight night) throws IOException {
        try {
            return ExpiredResults.before(night);
        } catch (CodedException damaged) {
            return new ExpiredResults(Map.of());
        }
    }

    private static ExpiredResults resultsOf(NamedNight night) throws IOException {
        Map<String, List<ResultOrigin>> origins = new ConcurrentHashMap<>();
        BackgroundThreads.forEach(
                List.copyOf(night.queries(night.logUnlessDamaged())), QUERIES_AT_ONCE, Failable.asConsumer(query -> {
                    night.originOf(query).ifPresent(origin -> origins.put(query, List.of(origin)));
                    if (!origins.containsKey(query) && MissingResults.isLost(night, query)) {
                        origins.put(query, List.of(ResultOrigin.unknownIn(night)));
                    }
                }));
        return new ExpiredResults(origins);
    }

    private static Set<ResultSeries.Entry> neededForTheLatest(ResultSeries series, List<NamedNight> nights)
            throws IOException {
        var needed = new HashSet<ResultSeries.Entry>();
        for (NamedNight night : nights) {
            Optional<ResultSeries.Entry> latest = series.in(night);
            if (latest.isPresent()) {
                needed.add(latest.get());
                series.before(night, latest.get().origin()).ifPresent(needed::add);
                series.upTo(night, ResultOrigin.NEXT_NIGHT).ifPresent(needed::add);
                break;
            }
        }
        return needed;
    }

    /**
     * The last night to have failed the query since the result that a night's readers get. If that is a back-test, which stops
     * only other readers, also the last one that keeps them from that result.
     */
    private static List<NamedNight> failuresAfterTheLatest(ResultSeries series, String query, List<NamedNight> nights)
            throws IOException {
        int latest = 0;
        while (latest < nights.size() && series.in(nights.get(latest)).isEmpty()) {
            latest++;
        }
        if (latest == nights.size()) {
            return List.of();
        }
        NamedNight read = series.upTo(nights.get(latest), ResultOrigin.ANY_UNSWEPT)
                .flatMap(ResultSeries.Entry::night)
                .orElse(nights.get(latest));
        Optional<ResultOrigin> origin = series.in(read).map(ResultSeries.Entry::origin);
        var failures = new ArrayList<NamedNight>();
        for (NamedNight night : nights.subList(0, nights.indexOf(read))) {
            if (MissingResults.stopsReaders(night, query)) {
                boolean isBackTest = origin.isPresent() && series.wouldPassOver(night, origin.get(), read);
                if (failures.isEmpty() || !isBackTest) {
                    failures.add(night);
                }
                if (!isBackTest) {
                    break;
                }
            }
        }
        return failures;
    }

    /** A query that has failed may still be resumed. After a recent night's plain result, the later ones need no older. */
    private static Set<ResultSeries.Entry> neededForTheRecent(
            ResultSeries series, String query, List<NamedNight> nights, Map<NamedNight, Set<String>> queriesOfRecent)
            throws IOException {
        var needed = new HashSet<ResultSeries.Entry>();
        boolean isCovered = false;
        for (int place = nights.size() - 1; place >= 0; place--) {
            NamedNight night = nights.get(place);
            if (!queriesOfRecent.containsKey(night)) {
                isCovered = false;
            } else if (!isCovered && queriesOfRecent.get(night).contains(query)) {
                series.before(night, ResultOrigin.NEXT_NIGHT).ifPresent(needed::add);
                Optional<ResultOrigin> own = series.in(night).map(ResultSeries.Entry::origin);
                series.before(night, own.orElse(ResultOrigin.ANY_UNSWEPT)).ifPresent(needed::add);
                isCovered = own.filter(origin -> origin.mayPrecede(ResultOrigin.NEXT_NIGHT))
                        .isPresent();
            }
        }
        return needed;
    }

    private boolean isYoung(NamedNight night, Instant now) {
        return !keepYoungerThan.isZero()
                && night.begunEpochMillis() > now.minus(keepYoungerThan).toEpochMilli();
    }

    private static boolean isRunning(Optional<BatchSummary> log, Instant now) {
        return log.filter(BatchSummary::isRunning)
                .filter(last -> isAlive(Instant.ofEpochMilli(last.updatedEpochMillis()), now))
                .isPresent();
    }
}
