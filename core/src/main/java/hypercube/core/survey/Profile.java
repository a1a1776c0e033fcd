package hypercube.core.survey;

import java.util.List;

/**
 * What is known of an atom, after its filters.
 *
 * @param statedRows its rows under the query's own filters alone, which the textbook cube would ship
 * @param rowBytes unpacked
 * @param tallies one for each of its keys; none if only its size is known
 */
public record Profile(double rows, double statedRows, double rowBytes, List<Tally> tallies, Sample sample) {
    public static Profile ofSize(double rows) {
        return new Profile(rows, rows, 0, List.of(), new Sample(List.of(), new long[0], 0));
    }

    public double distinct(int position) {
        return Math.max(1, Math.min(rows, tallies.get(position).distinct()));
    }

    Profile scaled(double fraction) {
        return new Profile(rows * fraction, statedRows, rowBytes, tallies, sample);
    }

    Profile with(Sample other) {
        return new Profile(rows, statedRows, rowBytes, tallies, other);
    }
}
