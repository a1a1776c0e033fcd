package hypercube.core.stats;

import hypercube.core.query.Atom;
import hypercube.core.query.ImpliedBounds;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Counts and sketches every atom in one pass, and prunes by key filters in a second where that saves bytes. */
public final class StatisticsCollector {
    private static final int SLOTS_PER_BUCKET = 16;
    private static final double MOST_KEPT = 0.5;
    private static final double MOST_KEPT_WHEN_MEASURED = 0.8;
    /** The saving is only a forecast, so it must be this many times the cost. */
    private static final double MARGIN = 3;

    private final JoinQuery query;
    private final InputScanner passes;
    private final int workers;
    private final AtomStatistics[] profiles;
    private final AtomSketch[] sketches;
    private final List<InequalityBound> bounds;
    private final List<AtomStatistics> unpruned;
    private final double sketchBytesPerAtom;
    private final Map<PredicateTransfer.FilterEdge, KeyFilter> sent = new HashMap<>();
    private int passCount;

    /** Makes the first pass. Key filters will be charged as if sent to each of {@code workers} machines. */
    public StatisticsCollector(JoinQuery query, InputScanner passes, int workers) {
        this.query = query;
        this.passes = passes;
        this.workers = workers;
        this.profiles = new AtomStatistics[query.size()];
        this.sketches = new AtomSketch[query.size()];
        run(passes.twins().stream().map(twins -> probe(twins, List.of())).toList());
        this.bounds = ImpliedBounds.closure(
                query.bounds().stream().filter(this::isTame).toList());
        this.unpruned = profiles();
        this.sketchBytesPerAtom =
                (double) passes.bytesReceived() / passes.twins().size();
    }

    /** The query with the bounds that hold for this data, chains included. */
    public JoinQuery query() {
        return query.withBounds(bounds);
    }

    public List<AtomStatistics> profiles() {
        return List.of(profiles);
    }

    public List<AtomStatistics> unpruned() {
        return unpruned;
    }

    /** An atom without rows leaves nothing to join. */
    public boolean isEmpty() {
        return Arrays.stream(profiles).anyMatch(profile -> profile.rows() == 0);
    }

    public int passes() {
        return passCount;
    }

    public int filters() {
        return sent.size();
    }

    public long filterBytes() {
        return workers * sent.values().stream().mapToLong(KeyFilter::bytes).sum();
    }

    public long bytes() {
        return passes.bytesReceived() + filterBytes();
    }

    /** @param shuffledBytes what the best plan for given profiles would ship */
    public void prune(ToDoubleFunction<List<AtomStatistics>> shuffledBytes) {
        var cascade = new PredicateTransfer(query, unpruned, MOST_KEPT);
        if (isEmpty() || cascade.links().isEmpty()) {
            return;
        }
        List<AtomStatistics> forecast = cascade.forecast();
        double saved = shuffledBytes.applyAsDouble(unpruned) - shuffledBytes.applyAsDouble(forecast);
        double dropped = IntStream.range(0, query.size())
                .mapToDouble(
                        atom -> unpruned.get(atom).rows() - forecast.get(atom).rows())
                .sum();
        double cost = cascade.waves().stream().mapToInt(Long::bitCount).sum() * sketchBytesPerAtom
                + cascade.links().stream().mapToDouble(this::cost).sum();
        if (saved > MARGIN * cost) {
            follow(
                    cascade,
                    link -> link.kept() <= MOST_KEPT_WHEN_MEASURED
                            && (1 - link.kept()) * unpruned.get(link.to()).rows() * saved / dropped > cost(link));
        }
    }

    /** Prunes whatever it costs, for tests. */
    public void pruneEagerly() {
        follow(new PredicateTransfer(query, unpruned, 1), link -> true);
    }

    /** Each filter is tried on its taker's sample before it is sent, so a wrong forecast stops the cascade. */
    private void follow(PredicateTransfer cascade, Predicate<PredicateTransfer.FilterEdge> pays) {
        long reached = 0;
        for (long wave : cascade.waves()) {
            List<StatisticsRequest> probes = new ArrayList<>();
            for (int atom : JoinQuery.members(isEmpty() ? 0 : wave)) {
                boolean wanted = reached == 0;
                for (PredicateTransfer.FilterEdge link : cascade.links()) {
                    wanted |= link.to() == atom && JoinQuery.has(reached, link.from()) && send(link, pays);
                }
                if (wanted) {
                    var given = cascade.links().stream()
                            .filter(link -> link.from() == atom)
                            .map(link -> query.atom(atom).column(link.variable()));
                    probes.add(probe(1L << atom, given.distinct().toList()));
                }
            }
            run(probes);
            reached |= JoinQuery.setOf(probes.stream().mapToInt(StatisticsRequest::atom));
        }
        sent.forEach((link, filter) -> {
            Atom taker = query.atom(link.to());
            for (int atom : JoinQuery.members(query.readers(taker.source()))) {
                RowSample sample = profiles[atom].sample();
                profiles[atom] = profiles[atom].with(sample.without(link.to(), taker.column(link.variable()), filter));
            }
        });
    }

    private boolean send(PredicateTransfer.FilterEdge forecast, Predicate<PredicateTransfer.FilterEdge> pays) {
        Atom donor = query.atom(forecast.from());
        int variable = forecast.variable();
        double keys = profiles[forecast.from()].distinct(donor.position(variable));
        var filter = new KeyFilter(
                sketches[forecast.from()].fingerprints(donor.column(variable)),
                KeyFilter.wordsFor(keys, profiles[forecast.to()].rows()));
        int column = query.atom(forecast.to()).column(variable);
        long[] tried = profiles[forecast.to()].sample().column(column);
        double kept = (double) Arrays.stream(tried).filter(filter::mayHold).count() / tried.length;
        var link = new PredicateTransfer.FilterEdge(forecast.from(), forecast.to(), variable, keys, kept);
        if (!pays.test(link)) {
            return false;
        }
        passes.restrict(link.to(), column, filter);
        sent.put(link, filter);
        return true;
    }

    /** The keys travel to the driver, and the filter to every worker. */
    private double cost(PredicateTransfer.FilterEdge link) {
        long words = KeyFilter.wordsFor(link.keys(), unpruned.get(link.to()).rows());
        return Integer.BYTES * link.keys() + (double) Long.BYTES * words * workers;
    }

    private StatisticsRequest probe(long twins, List<Integer> collected) {
        var keys = Arrays.stream(JoinQuery.members(twins))
                .boxed()
                .flatMap(atom -> query.atom(atom).keys().stream().map(Atom.Key::column))
                .distinct()
                .toList();
        int slots = (int) Math.min(1 << 20, Math.max(1024, (long) SLOTS_PER_BUCKET * workers));
        int sampleSize = (int) Math.min(1 << 17, Math.max(2048, 64L * workers));
        return new StatisticsRequest(twins, keys, collected, slots, sampleSize);
    }

    private void run(List<StatisticsRequest> probes) {
        if (probes.isEmpty()) {
            return;
        }
        for (AtomSketch sketch : passes.run(probes)) {
            sketch.profiles(query).forEach((atom, profile) -> {
                profiles[atom] = profile;
                sketches[atom] = sketch;
            });
        }
        passCount += probes.size();
    }

    private boolean isTame(InequalityBound bound) {
        return !sketches[bound.low().atom()].isWild(bound.low())
                && !sketches[bound.high().atom()].isWild(bound.high());
    }
}
