package hypercube.core.plan;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** A sample of the intervals that rows reach along a band dimension. It tells where to cut, and what a band then holds. */
final class BandIntervalSample {
    private static final int SATURATED = 32;

    private final double[] lows;
    private final double[] highs;
    private final Map<Integer, Double> fractions = new HashMap<>();

    BandIntervalSample(double[] lows, double[] highs) {
        this.lows = lows;
        this.highs = highs;
        Arrays.sort(lows);
        Arrays.sort(highs);
    }

    /** Several samples as one, each counting in proportion to its weight. */
    static BandIntervalSample blend(List<BandIntervalSample> parts, double[] weights) {
        if (parts.size() == 1) {
            return parts.get(0);
        }
        double scale = parts.stream().mapToInt(BandIntervalSample::size).max().orElse(0)
                / DoubleStream.of(weights).sum();
        Function<Function<BandIntervalSample, double[]>, double[]> thinned = end -> IntStream.range(0, parts.size())
                .filter(part -> parts.get(part).size() > 0)
                .mapToObj(part -> quantiles(end.apply(parts.get(part)), (int) Math.round(scale * weights[part])))
                .flatMapToDouble(values -> values)
                .toArray();
        return new BandIntervalSample(thinned.apply(part -> part.lows), thinned.apply(part -> part.highs));
    }

    private static DoubleStream quantiles(double[] sorted, int count) {
        return IntStream.range(0, count).mapToDouble(i -> sorted[(int) ((i + 0.5) * sorted.length / count)]);
    }

    int size() {
        return lows.length;
    }

    /** The fraction of the rows in the fullest of this many bands. Between powers of two it is interpolated. */
    double fraction(int bands) {
        int fewer = Integer.highestOneBit(bands);
        double near = 2.0 * fewer / bands - 1;
        return near * measured(fewer) + (near == 1 ? 0 : (1 - near) * measured(2 * fewer));
    }

    /** The fraction of the rows in the fullest band between these cuts. */
    double fraction(double[] cuts) {
        int most = 0;
        for (int band = 0; band <= cuts.length; band++) {
            int begun = band == cuts.length ? size() : below(lows, cuts[band]);
            most = Math.max(most, begun - (band == 0 ? 0 : below(highs, cuts[band - 1])));
        }
        return size() == 0 ? 1 : (double) most / size();
    }

    /** The cuts into at most this many bands that make the fullest as light as can be. */
    double[] cuts(int bands) {
        int tooFew = size() / bands - 1;
        int enough = size();
        while (enough - tooFew > 1 + enough / 500) {
            int limit = (tooFew + enough) / 2;
            if (cutsWithin(limit, bands) == null) {
                tooFew = limit;
            } else {
                enough = limit;
            }
        }
        return cutsWithin(enough, bands).stream().mapToDouble(cut -> cut).toArray();
    }

    /** Once bands are far narrower than rows reach, each doubling gains half of what the last did. */
    private double measured(int bands) {
        if (!fractions.containsKey(bands)) {
            boolean saturated = bands >= 4 && measured(bands / 2) * bands > SATURATED;
            fractions.put(
                    bands,
                    saturated
                            ? measured(bands / 2)
                                    - Math.min(1.0 / bands, (measured(bands / 4) - measured(bands / 2)) / 2)
                            : Math.max(1.0 / bands, fraction(cuts(bands))));
        }
        return fractions.get(bands);
    }

    /** Makes each band as wide as the limit allows; null if that takes too many. */
    private List<Double> cutsWithin(int limit, int bands) {
        List<Double> cuts = new ArrayList<>();
        for (int ended = 0; ended + limit < size(); ended = below(highs, cuts.get(cuts.size() - 1))) {
            double cut = lows[ended + limit];
            if (cuts.size() + 1 == bands || !cuts.isEmpty() && cut <= cuts.get(cuts.size() - 1)) {
                return null;
            }
            cuts.add(cut);
        }
        return cuts;
    }

    private static int below(double[] sorted, double value) {
        int low = 0;
        for (int high = sorted.length; low < high; ) {
            int middle = low + high >>> 1;
            if (sorted[middle] < value) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
