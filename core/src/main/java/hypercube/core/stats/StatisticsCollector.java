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
        run(passes.twins().stream().map(twins -> request(twins, List.of())).toList());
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

    /** @param shuffledBytes what the best plan for given statistics would ship */
    public void prune(ToDoubleFunction<List<AtomStatistics>> shuffledBytes) {
        var transfer = new PredicateTransfer(query, unpruned, MOST_KEPT);
        if (isEmpty() || transfer.edges().isEmpty()) {
            return;
        }
        List<AtomStatistics> forecast = transfer.forecast();
        double saved = shuffledBytes.applyAsDouble(unpruned) - shuffledBytes.applyAsDouble(forecast);
        double dropped = IntStream.range(0, query.size())
                .mapToDouble(
                        atom -> unpruned.get(atom).rows() - forecast.get(atom).rows())
                .sum();
        double cost = transfer.waves().stream().mapToInt(Long::bitCount).sum() * sketchBytesPerAtom
                + transfer.edges().stream().mapToDouble(this::cost).sum();
        if (saved > MARGIN * cost) {
            follow(
                    transfer,
                    edge -> edge.kept() <= MOST_KEPT_WHEN_MEASURED
                            && (1 - edge.kept()) * unpruned.get(edge.to()).rows() * saved / dropped > cost(edge));
        }
    }

    /** Prunes whatever it costs, for tests. */
    public void pruneEagerly() {
        follow(new PredicateTransfer(query, unpruned, 1), edge -> true);
    }

    /**
     * Each filter is tried on the sample of the atom that it would filter before it is sent, so a wrong forecast stops
     * the transfer.
     */
    private void follow(PredicateTransfer transfer, Predicate<PredicateTransfer.FilterEdge> pays) {
        long reached = 0;
        for (long wave : transfer.waves()) {
            List<StatisticsRequest> requests = new ArrayList<>();
            for (int atom : JoinQuery.members(isEmpty() ? 0 : wave)) {
                boolean wanted = reached == 0;
                for (PredicateTransfer.FilterEdge edge : transfer.edges()) {
                    wanted |= edge.to() == atom && JoinQuery.has(reached, edge.from()) && send(edge, pays);
                }
                if (wanted) {
                    var given = transfer.edges().stream()
                            .filter(edge -> edge.from() == atom)
                            .map(edge -> query.atom(atom).column(edge.variable()));
                    requests.add(request(1L << atom, given.distinct().toList()));
                }
            }
            run(requests);
            reached |= JoinQuery.setOf(requests.stream().mapToInt(StatisticsRequest::atom));
        }
        sent.forEach((edge, filter) -> {
            Atom taker = query.atom(edge.to());
            for (int atom : JoinQuery.members(query.readers(taker.source()))) {
                RowSample sample = profiles[atom].sample();
                profiles[atom] = profiles[atom].with(sample.without(edge.to(), taker.column(edge.variable()), filter));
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
        var edge = new PredicateTransfer.FilterEdge(forecast.from(), forecast.to(), variable, keys, kept);
        if (!pays.test(edge)) {
            return false;
        }
        passes.restrict(edge.to(), column, filter);
        sent.put(edge, filter);
        return true;
    }

    /** The keys travel to the driver, and the filter to every worker. */
    private double cost(PredicateTransfer.FilterEdge edge) {
        long words = KeyFilter.wordsFor(edge.keys(), unpruned.get(edge.to()).rows());
        return Integer.BYTES * edge.keys() + (double) Long.BYTES * words * workers;
    }

    private StatisticsRequest request(long twins, List<Integer> collected) {
        var keys = Arrays.stream(JoinQuery.members(twins))
                .boxed()
                .flatMap(atom -> query.atom(atom).keys().stream().map(Atom.Key::column))
                .distinct()
                .toList();
        int slots = (int) Math.min(1 << 20, Math.max(1024, (long) SLOTS_PER_BUCKET * workers));
        int sampleSize = (int) Math.min(1 << 17, Math.max(2048, 64L * workers));
        return new StatisticsRequest(twins, keys, collected, slots, sampleSize);
    }

    private void run(List<StatisticsRequest> requests) {
        if (requests.isEmpty()) {
            return;
        }
        for (AtomSketch sketch : passes.run(requests)) {
            sketch.profiles(query).forEach((atom, profile) -> {
                profiles[atom] = profile;
                sketches[atom] = sketch;
            });
        }
        passCount += requests.size();
    }

    private boolean isTame(InequalityBound bound) {
        return !sketches[bound.low().atom()].isOutOfRange(bound.low())
                && !sketches[bound.high().atom()].isOutOfRange(bound.high());
    }
}
