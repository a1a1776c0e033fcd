package hypercube.store.input;

import java.io.Serializable;
import java.math.BigDecimal;
import java.util.List;
import java.util.stream.IntStream;

/** The sum of each column over some rows of a CSV file, in each notation that its numbers may have. */
final class CsvSums implements Serializable {
    private static final long serialVersionUID = 1;

    /** How a number compares with the sum of its column. */
    enum Match {
        NONE,
        /** As near as the sum of rounded cells is to the rounded sum. */
        NEAR,
        EXACT
    }

    private final CsvNumberNotation[] notations;

    /** By column, and within that by notation. */
    private final double[] sums;

    private final double[] magnitudes;
    private final double[] squares;

    /** By column: the numbers other than zero, and the fields that are not empty. */
    private final long[] addends;

    private final long[] filled;
    private long rows;

    CsvSums(int columns, List<CsvNumberNotation> notations) {
        this.notations = notations.toArray(CsvNumberNotation[]::new);
        this.sums = new double[columns * notations.size()];
        this.magnitudes = new double[sums.length];
        this.squares = new double[sums.length];
        this.addends = new long[columns];
        this.filled = new long[columns];
    }

    /** Returns whether the row has a number. */
    boolean add(CsvLine row) {
        rows++;
        boolean hasNumber = false;
        for (int column = 0; column < filled.length; column++) {
            String text = row.stripped(column);
            filled[column] += text.isEmpty() ? 0 : 1;
            boolean counts = false;
            for (int at = 0; at < notations.length; at++) {
                double number = number(notations[at].plain(text));
                if (!Double.isNaN(number)) {
                    sums[column * notations.length + at] += number;
                    magnitudes[column * notations.length + at] += Math.abs(number);
                    squares[column * notations.length + at] += number * number;
                    counts |= number != 0;
                    hasNumber = true;
                }
            }
            addends[column] += counts ? 1 : 0;
        }
        return hasNumber;
    }

    CsvSums with(CsvLine row) {
        CsvSums result = copy();
        result.add(row);
        return result;
    }

    CsvSums without(CsvLine row) {
        return minus(new CsvSums(filled.length, List.of(notations)).with(row));
    }

    boolean isEmpty() {
        return rows == 0;
    }

    CsvSums plus(CsvSums other) {
        return combined(other, 1);
    }

    CsvSums minus(CsvSums other) {
        return combined(other, -1);
    }

    /** The sums of the rows themselves, if these hold each row this many times. */
    CsvSums dividedBy(int times) {
        CsvSums result = copy();
        for (int at = 0; at < sums.length; at++) {
            result.sums[at] /= times;
            result.squares[at] /= times * times;
        }
        return result;
    }

    CsvSums copy() {
        return plus(new CsvSums(filled.length, List.of(notations)));
    }

    long addends(int column) {
        return addends[column];
    }

    /** Whether the column's numbers mostly cancel out, so that their sum is no larger than one of them may be. */
    boolean cancelsOut(int column) {
        return IntStream.range(column * notations.length, (column + 1) * notations.length)
                .allMatch(at -> sums[at] * sums[at] <= squares[at]);
    }

    boolean isAlwaysFilled(int column) {
        return rows > 0 && filled[column] == rows;
    }

    /** The most digits after the decimal mark that the text has in any notation, or -1 if it is no number. */
    int places(String text) {
        int most = -1;
        for (CsvNumberNotation notation : notations) {
            String plain = notation.plain(text);
            most = Double.isNaN(number(plain)) ? most : Math.max(most, placesOf(plain));
        }
        return most;
    }

    Match match(int column, String text) {
        Match best = Match.NONE;
        for (int at = 0; at < notations.length; at++) {
            String plain = notations[at].plain(text);
            double claimed = number(plain);
            if (Double.isNaN(claimed)) {
                continue;
            }
            int places = placesOf(plain);
            double rounding = places == 0 ? 0 : 0.5 * Math.pow(10, -places);
            double drift = drift(column, at);
            double error = Math.abs(sums[column * notations.length + at] - claimed);
            if (error <= rounding + drift) {
                return Match.EXACT;
            } else if (error <= Math.max(rounding * (addends[column] + 1) + drift, places == 0 ? 0.5 : 0)) {
                best = Match.NEAR;
            }
        }
        return best;
    }

    /** The significant digits of a number that is the column's sum, without those that the sum is too inexact to show. */
    int provenDigits(int column, String text) {
        int most = 0;
        for (int at = 0; at < notations.length; at++) {
            String plain = notations[at].plain(text);
            double claimed = number(plain);
            if (Double.isFinite(claimed) && claimed != 0) {
                double error = Math.abs(sums[column * notations.length + at] - claimed);
                if (error <= 0.5 * Math.pow(10, -placesOf(plain)) + drift(column, at)) {
                    int shown = (int) Math.log10(Math.abs(claimed) / drift(column, at));
                    most = Math.max(
                            most,
                            Math.min(
                                    shown,
                                    new BigDecimal(plain).stripTrailingZeros().precision()));
                }
            }
        }
        return most;
    }

    /**
     * Roughly one row in this many would be as near to the column's mean by chance: it is the standard deviation, in units of
     * the number's last digit other than 0. It is 0 if the number is zero or not the mean, or if the column is constant.
     */
    double oddsAgainstMean(int column, String text) {
        double most = 0;
        for (int at = 0; at < notations.length; at++) {
            String plain = notations[at].plain(text);
            double mean = sums[column * notations.length + at] / filled[column];
            double squared = squares[column * notations.length + at];
            // A large row that was taken out again has left its rounding error in the squares.
            double largest =
                    Math.max(squared, Math.pow(magnitudes[column * notations.length + at], 2) / filled[column]);
            double leastVariance = squared / filled[column] - mean * mean - 8 * Math.ulp(largest);
            if (Math.abs(number(plain)) > 0 && leastVariance > 0) {
                double unit = Math.max(Math.pow(10, -placesOf(plain)), 2 * drift(column, at) / filled[column]);
                if (Math.abs(mean - number(plain)) <= 0.501 * unit) {
                    double step = Math.pow(
                            10, -new BigDecimal(plain).stripTrailingZeros().scale());
                    most = Math.max(most, Math.sqrt(leastVariance) / Math.max(unit, step));
                }
            }
        }
        return most;
    }

    /** The most by which adding doubles may have missed the true sum. */
    private double drift(int column, int notation) {
        return magnitudes[column * notations.length + notation] * (addends[column] + 1) * Math.ulp(1.0);
    }

    private CsvSums combined(CsvSums other, int sign) {
        CsvSums result = new CsvSums(filled.length, List.of(notations));
        for (int at = 0; at < sums.length; at++) {
            result.sums[at] = sums[at] + sign * other.sums[at];
            result.magnitudes[at] = magnitudes[at] + other.magnitudes[at];
            result.squares[at] = squares[at] + sign * other.squares[at];
        }
        for (int at = 0; at < filled.length; at++) {
            result.addends[at] = addends[at] + sign * other.addends[at];
            result.filled[at] = filled[at] + sign * other.filled[at];
        }
        result.rows = rows + sign * other.rows;
        return result;
    }

    private static int placesOf(String plain) {
        return Math.max(0, CsvValue.plainPlaces(plain));
    }

    /** NaN for all but a finite number. */
    private static double number(String plain) {
        boolean isFinite = plain != null && Character.isDigit(plain.charAt(plain.length() - 1));
        return isFinite ? Double.parseDouble(plain) : Double.NaN;
    }
}
