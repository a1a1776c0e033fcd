package hypercube.core.plan;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.Band;
import hypercube.core.stats.AtomStatistics;
import hypercube.core.stats.RowSample;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Derives the sizes and key distributions of sets of atoms that are routed together, from each atom's statistics. */
final class RelationStatistics {
    /** A band over many atoms is judged by a part of each one's sample. */
    private static final int MOST_REACHES = 1 << 20;

    private final JoinQuery query;
    private final List<AtomStatistics> profiles;
    private final Map<Long, List<ExclusiveRows>> unions = new HashMap<>();
    private final Map<List<Object>, BandIntervalSample> reaches = new HashMap<>();

    /** The rows of an atom that no larger atom of the set has, which are the entries of its sample that serve none of those. */
    private record ExclusiveRows(int atom, double rows, long larger) {}

    RelationStatistics(JoinQuery query, List<AtomStatistics> profiles) {
        this.query = query;
        this.profiles = profiles;
    }

    JoinQuery query() {
        return query;
    }

    AtomStatistics profile(int atom) {
        return profiles.get(atom);
    }

    /** The rows that serve any of the atoms. */
    double rows(long atoms) {
        return union(atoms).stream().mapToDouble(ExclusiveRows::rows).sum();
    }

    /** The atom with the most rows, whose sample stands for them all. */
    int largest(long atoms) {
        return IntStream.of(JoinQuery.members(atoms))
                .boxed()
                .max(Comparator.comparingDouble(atom -> profile(atom).rows()))
                .orElseThrow();
    }

    double rowBytes(long atoms) {
        return IntStream.of(JoinQuery.members(atoms))
                .mapToDouble(atom -> profile(atom).rowBytes())
                .max()
                .orElseThrow();
    }

    /** The fraction of those rows in each slot, by a key column that all the atoms have. */
    double[] slotFractions(long atoms, int column) {
        double[] fractions = null;
        double rows = rows(atoms);
        for (ExclusiveRows part : union(atoms)) {
            long[] slots = profile(part.atom)
                    .histograms()
                    .get(position(part.atom, column))
                    .slots();
            double scale = part.rows / rows / profile(part.atom).rows();
            fractions = fractions == null ? new double[slots.length] : fractions;
            for (int slot = 0; slot < slots.length; slot++) {
                fractions[slot] += scale * slots[slot];
            }
        }
        return fractions;
    }

    int position(int atom, int column) {
        return query.atom(atom).keys().stream()
                .map(key -> key.column())
                .toList()
                .indexOf(column);
    }

    /** For each of those rows, the interval of the band's anchor that it reaches for any of the atoms. */
    BandIntervalSample reaches(long atoms, Band band) {
        return reaches.computeIfAbsent(
                List.of(atoms, band.anchor()),
                key -> BandIntervalSample.blend(
                        union(atoms).stream()
                                .map(part -> reaches(atoms, band, part))
                                .toList(),
                        union(atoms).stream().mapToDouble(ExclusiveRows::rows).toArray()));
    }

    private BandIntervalSample reaches(long atoms, Band band, ExclusiveRows part) {
        RowSample sample = profile(part.atom).sample();
        int stride = 1 + sample.size() * Long.bitCount(band.atoms()) / MOST_REACHES;
        int[] entries = entries(sample, part.larger, stride);
        double[] lows = new double[entries.length];
        double[] highs = new double[lows.length];
        Arrays.fill(lows, Double.POSITIVE_INFINITY);
        Arrays.fill(highs, Double.NEGATIVE_INFINITY);
        for (int atom : JoinQuery.members(lows.length == 0 ? 0 : atoms)) {
            Band.Reach reach = band.reaches().get(atom);
            int lowPlace = sample.place(reach.lowColumn());
            int highPlace = sample.place(reach.highColumn());
            for (int i = 0; i < lows.length; i++) {
                int entry = entries[i];
                if (atom == part.atom || JoinQuery.has(sample.mask(entry), atom)) {
                    lows[i] = Math.min(lows[i], reach.low(sample.word(entry, lowPlace)));
                    highs[i] = Math.max(highs[i], Math.max(lows[i], reach.high(sample.word(entry, highPlace))));
                }
            }
        }
        return new BandIntervalSample(lows, highs);
    }

    private List<ExclusiveRows> union(long atoms) {
        return unions.computeIfAbsent(atoms, this::parts);
    }

    private List<ExclusiveRows> parts(long atoms) {
        List<ExclusiveRows> parts = new ArrayList<>();
        long larger = 0;
        for (int atom : IntStream.of(JoinQuery.members(atoms))
                .boxed()
                .sorted(Comparator.comparingDouble(atom -> -profile(atom).rows()))
                .toList()) {
            RowSample sample = profile(atom).sample();
            double own = larger == 0 ? 1 : (double) entries(sample, larger, 1).length / Math.max(1, sample.size());
            if (own > 0) {
                parts.add(new ExclusiveRows(atom, own * profile(atom).rows(), larger));
            }
            larger |= 1L << atom;
        }
        return parts;
    }

    /** Of every so many entries, those that serve none of the atoms. */
    private static int[] entries(RowSample sample, long atoms, int stride) {
        int size = sample.size();
        int[] entries = new int[size / stride + 1];
        int count = 0;
        for (int entry = 0; entry < size; entry += stride) {
            entries[count] = entry;
            count += (sample.mask(entry) & atoms) == 0 ? 1 : 0;
        }
        return Arrays.copyOf(entries, count);
    }
}
