package hypercube.gateway.night;

import hypercube.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One query's results in one owner's nights. It says which result comes before which, both to readers and to expiry, and
 * reads only the reports that it needs.
 */
public final class ResultSeries {
    /**
     * @param night empty if the result has expired
     * @param damage why it can be neither read nor passed over
     */
    public record Entry(ResultOrigin origin, Optional<NamedNight> night, Optional<String> damage) {
        Entry(ResultOrigin origin, Optional<NamedNight> night) {
            this(origin, night, Optional.empty());
        }
    }

    private final Store store;
    private final String query;
    private final List<NamedNight> nights;
    private final Map<NamedNight, Optional<Entry>> published = new HashMap<>();

    /** @param nights the latest first */
    public ResultSeries(Store store, String query, List<NamedNight> nights) {
        this.store = store;
        this.query = query;
        this.nights = nights;
    }

    public Optional<Entry> in(NamedNight night) throws IOException {
        if (!published.containsKey(night)) {
            published.put(night, night.originOf(query).map(origin -> new Entry(origin, Optional.of(night))));
        }
        return published.get(night);
    }

    /**
     * The result with which one of this origin, in this night, is compared. Among the earlier ones that may precede it, that
     * is the last to have read the greatest version up to its own, so a night of an old version is passed over. If all have
     * read later versions, it is the latest.
     */
    public Optional<Entry> before(NamedNight night, ResultOrigin later) throws IOException {
        return chosen(nights.indexOf(night), false, later);
    }

    /** The same for a result that comes after this night. */
    public Optional<Entry> upTo(NamedNight night, ResultOrigin later) throws IOException {
        return chosen(nights.indexOf(night), true, later);
    }

    /** Whether a later night's result would have been passed over for this one, if that night had given any. */
    public boolean wouldPassOver(NamedNight later, ResultOrigin origin, NamedNight night) throws IOException {
        NightVersion version = NightVersion.of(later);
        return origin.parameters().isEmpty()
                && (MissingResults.isSwept(later, query)
                        || version.isKnown()
                                && version.number() < origin.version()
                                && !NightVersion.of(night).isUndoneIn(store));
    }

    private Optional<Entry> chosen(int start, boolean countsStart, ResultOrigin later) throws IOException {
        Optional<Entry> latest = Optional.empty();
        Optional<Entry> best = Optional.empty();
        for (int place = start; place < nights.size() && !isAsLateAs(best, later.version()); place++) {
            NamedNight night = nights.get(place);
            if (latest.isPresent()) {
                NightVersion version = NightVersion.of(night);
                if (version.isKnown()
                        && (version.number() > later.version()
                                || isAsLateAs(best, version.number())
                                || version.isUndoneIn(store))) {
                    continue;
                }
            }
            for (Entry entry : entriesAt(night, countsStart || place > start)) {
                if (entry.origin.mayPrecede(later)) {
                    if (contradictsItsLog(entry)) {
                        return Optional.of(new Entry(
                                entry.origin,
                                entry.night,
                                Optional.of("its report and its night's log name different versions")));
                    }
                    latest = latest.isPresent() ? latest : Optional.of(entry);
                    if (entry.origin.version() <= later.version() && !isAsLateAs(best, entry.origin.version())) {
                        best = Optional.of(entry);
                    }
                }
            }
        }
        return best.isPresent() ? best : latest;
    }

    /** The night's own result, and then those that have expired just before it. */
    private List<Entry> entriesAt(NamedNight night, boolean withOwn) throws IOException {
        var entries = new ArrayList<Entry>();
        if (withOwn) {
            in(night).ifPresent(entries::add);
            if (entries.isEmpty() && MissingResults.isLost(night, query)) {
                entries.add(new Entry(
                        ResultOrigin.unknownIn(night), Optional.of(night), Optional.of("its report is lost")));
            }
        }
        ExpiredResults.before(night).of(query).forEach(origin -> entries.add(new Entry(origin, Optional.empty())));
        return entries;
    }

    /** A report has no checksum, and a wrong version would make its result look like a back-test's. */
    private static boolean contradictsItsLog(Entry entry) throws IOException {
        if (entry.night.isEmpty() || entry.origin.version() == BatchContext.NO_VERSION) {
            return false;
        }
        NightVersion logged = NightVersion.of(entry.night.get());
        return logged.isKnown() && logged.number() != entry.origin.version();
    }

    private static boolean isAsLateAs(Optional<Entry> entry, long version) {
        return entry.filter(found -> found.origin.version() >= version).isPresent();
    }
}
