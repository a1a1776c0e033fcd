package hypercube.core.stats;

import java.util.List;

/**
 * What is known of an atom, after its filters.
 *
 * @param statedRows its rows under the query's own filters alone, which the textbook cube would ship
 * @param rowBytes unpacked
 * @param packedRowBytes with each column as narrow as its values allow, as in a tile or an index
 * @param histograms one for each of its keys; none if only its size is known
 */
public record AtomStatistics(
        double rows,
        double statedRows,
        double rowBytes,
        double packedRowBytes,
        List<KeyHistogram> histograms,
        RowSample sample) {
    public static AtomStatistics ofSize(double rows) {
        return new AtomStatistics(rows, rows, 0, 0, List.of(), new RowSample(List.of(), new long[0], 0));
    }

    public double distinct(int position) {
        return Math.max(1, Math.min(rows, histograms.get(position).distinct()));
    }

    AtomStatistics scaled(double fraction) {
        return new AtomStatistics(rows * fraction, statedRows, rowBytes, packedRowBytes, histograms, sample);
    }

    AtomStatistics with(RowSample other) {
        return new AtomStatistics(rows, statedRows, rowBytes, packedRowBytes, histograms, other);
    }
}
