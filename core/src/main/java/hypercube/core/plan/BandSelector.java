package hypercube.core.plan;

import hypercube.core.query.ImpliedBounds;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import hypercube.core.route.Band;
import hypercube.core.stats.RowSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.IntStream;

/** Picks the measures that may become dimensions: those that confine the most rows the most narrowly. */
final class BandSelector {
    private static final int MAX_BANDS = 2;
    /** Two bands that go together would fill only the diagonal of their grid. */
    private static final double MAX_AGREEMENT = 0.6;

    private BandSelector() {}

    static List<Band> among(RelationStatistics statistics) {
        record Ranked(Band band, double rows, double width) {}
        List<Band> chosen = new ArrayList<>();
        ImpliedBounds.measures(statistics.query().bounds()).stream()
                .map(anchor -> Band.around(anchor, statistics.query()))
                .filter(band -> band.reaches().size() > 1)
                .map(band -> new Ranked(band, rows(statistics, band), width(statistics, band)))
                .sorted(Comparator.comparingDouble((Ranked ranked) -> -ranked.rows)
                        .thenComparingDouble(Ranked::width))
                .map(Ranked::band)
                .forEachOrdered(band -> {
                    if (chosen.size() < MAX_BANDS
                            && chosen.stream().noneMatch(other -> agree(statistics, band, other))) {
                        chosen.add(band);
                    }
                });
        return chosen;
    }

    private static double rows(RelationStatistics statistics, Band band) {
        return IntStream.of(JoinQuery.members(band.atoms()))
                .mapToDouble(atom -> statistics.profile(atom).rows())
                .sum();
    }

    /** How much of the anchor a typical row reaches: for each atom, and for all together. */
    private static double width(RelationStatistics statistics, Band band) {
        Measure anchor = band.anchor();
        long[] words = statistics.profile(anchor.atom()).sample().column(anchor.column());
        long[] few = Arrays.stream(words).limit(1000).sorted().toArray();
        long typical = few[few.length / 2];
        var all = new DoubleSummaryStatistics();
        double each = 0;
        for (Band.Reach reach : band.reaches().values()) {
            all.accept(reach.low(typical));
            all.accept(reach.high(typical));
            each += reach.high(typical) - reach.low(typical);
        }
        return (each + band.reaches().size() * (all.getMax() - all.getMin())) / (1 + Math.abs(anchor.value(typical)));
    }

    /** Whether, in an atom that both bands confine, pairs of rows are mostly in the same order by both, or the opposite. */
    private static boolean agree(RelationStatistics statistics, Band one, Band other) {
        for (int atom : JoinQuery.members(one.atoms() & other.atoms())) {
            RowSample sample = statistics.profile(atom).sample();
            Band.Reach first = one.reaches().get(atom);
            Band.Reach second = other.reaches().get(atom);
            if (first.lowColumn() == second.lowColumn()) {
                return true;
            }
            long[] x = sample.column(first.lowColumn());
            long[] y = sample.column(second.lowColumn());
            int pairs = Math.min(1000, sample.size() / 2);
            double concordance = 0;
            for (int pair = 0; pair < pairs; pair++) {
                int i = (int) ((long) pair * sample.size() / pairs);
                int j = (int) ((i * 7919L + sample.size() / 2) % sample.size());
                concordance += Math.signum(first.low(x[i]) - first.low(x[j]))
                        * Math.signum(second.low(y[i]) - second.low(y[j]));
            }
            if (pairs >= 100 && (1 + Math.abs(concordance) / pairs) / 2 > MAX_AGREEMENT) {
                return true;
            }
        }
        return false;
    }
}
