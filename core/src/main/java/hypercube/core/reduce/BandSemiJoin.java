package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the rows of a target that have a partner in a source: a row with the same key that meets the bounds between the
 * two atoms. It works on a batch of keys, one column at a time.
 *
 * <p>Each key's rows are sorted by the table's order column. Where a bound is on that column, only a window of the
 * source's rows is searched, and the window slides along.
 */
final class BandSemiJoin {
    /** A row whose search has gone on for longer is kept. */
    private static final int MOST_TRIES = 256;

    /** What one of the target's measures allows one of the source's to be. Either bound may be null. */
    private static final class Band {
        final Measure own;
        final Measure partner;
        InequalityBound floor;
        InequalityBound ceiling;

        /** By the target's rows. */
        double[] low = new double[0];

        double[] high = new double[0];

        /** By the source's rows. */
        double[] values = new double[0];

        Band(Measure own, Measure partner) {
            this.own = own;
            this.partner = partner;
        }

        void load(CandidateRows target, CandidateRows source) {
            if (low.length < target.count) {
                low = new double[target.rows.length];
                high = new double[target.rows.length];
            }
            values = values.length < source.count ? new double[source.rows.length] : values;
            source.shard.column(partner.column()).values(source.rows, source.count, partner.floating(), values);
            target.shard.column(own.column()).values(target.rows, target.count, own.floating(), high);
            if (floor == null) {
                Arrays.fill(low, 0, target.count, Double.NEGATIVE_INFINITY);
            } else {
                floor.floors(high, target.count, low);
            }
            if (ceiling == null) {
                Arrays.fill(high, 0, target.count, Double.POSITIVE_INFINITY);
            } else {
                ceiling.ceilings(high, target.count, high);
            }
        }
    }

    private final Band[] bands;
    private final boolean isWindowed;
    private final boolean carriesMasks;
    private long[] kept = new long[0];
    private long[] suffixMasks = new long[0];

    /** The order columns are those of the two atoms' tables. */
    BandSemiJoin(
            List<InequalityBound> bounds,
            int target,
            int targetOrder,
            int source,
            int sourceOrder,
            boolean carriesMasks) {
        List<Band> all = new ArrayList<>();
        for (InequalityBound bound : bounds) {
            if (bound.low().atom() == target && bound.high().atom() == source) {
                vacant(all, bound.low(), bound.high(), true).floor = bound;
            } else if (bound.high().atom() == target && bound.low().atom() == source) {
                vacant(all, bound.high(), bound.low(), false).ceiling = bound;
            }
        }
        all.sort(Comparator.comparing(band -> !isSorted(band, targetOrder, sourceOrder)));
        this.bands = all.toArray(Band[]::new);
        this.isWindowed = bands.length > 0 && isSorted(bands[0], targetOrder, sourceOrder);
        this.carriesMasks = carriesMasks;
    }

    void apply(CandidateRows target, CandidateRows source, int keyCount) {
        kept = kept.length < target.count ? new long[target.rows.length] : kept;
        if (target.masks == null) {
            Arrays.fill(kept, 0, target.count, -1);
        } else {
            System.arraycopy(target.masks, 0, kept, 0, target.count);
        }
        for (Band band : bands) {
            band.load(target, source);
        }
        long[] partnerMasks = carriesMasks ? source.masks : null;
        if (partnerMasks != null && suffixMasks.length < source.count) {
            suffixMasks = new long[source.rows.length];
        }
        for (int key = 0, from = 0, first = 0; key < keyCount; from = target.ends[key], first = source.ends[key++]) {
            int to = target.ends[key];
            int last = source.ends[key];
            if (first == last) {
                Arrays.fill(kept, from, to, 0);
            } else if (partnerMasks != null) {
                narrowMasks(from, to, first, last, partnerMasks);
            } else if (bands.length > 0) {
                findPartners(from, to, first, last);
            }
        }
        target.retain(kept, keyCount);
    }

    /** For the target's rows {@code from..to} and the source's {@code first..last}, which have one key. */
    private void findPartners(int from, int to, int first, int last) {
        Band window = bands[0];
        double[] times = window.values;
        int others = isWindowed ? 1 : 0;
        for (int row = from; row < to; row++) {
            double high = isWindowed ? window.high[row] : Double.POSITIVE_INFINITY;
            first = isWindowed ? skipBelow(times, first, last, window.low[row]) : first;
            int partner = first;
            int giveUp = Math.min(last, first + MOST_TRIES);
            while (partner < giveUp && times[partner] <= high && !meets(others, row, partner)) {
                partner++;
            }
            if (partner == last || times[partner] > high) {
                kept[row] = 0;
            }
        }
    }

    /**
     * The union of the masks in a sliding window takes constant time for each row: it is the union of a suffix of the
     * older rows, whose unions were all computed at once, and of the rows that have entered since.
     */
    private void narrowMasks(int from, int to, int first, int last, long[] partnerMasks) {
        int end = first;
        int middle = first;
        long entered = 0;
        for (int row = from; row < to; row++) {
            if (isWindowed) {
                first = skipBelow(bands[0].values, first, last, bands[0].low[row]);
                end = Math.max(first, end);
            }
            for (; end < last && (!isWindowed || bands[0].values[end] <= bands[0].high[row]); end++) {
                entered |= partnerMasks[end];
            }
            if (first > middle) {
                long union = 0;
                for (int partner = end - 1; partner >= first; partner--) {
                    suffixMasks[partner] = union |= partnerMasks[partner];
                }
                middle = end;
                entered = 0;
            }
            long wanted = kept[row] & (first < middle ? suffixMasks[first] | entered : entered);
            boolean isDecided = wanted == 0 || bands.length == (isWindowed ? 1 : 0);
            kept[row] = isDecided ? wanted : wanted & ~unsupported(row, first, end, partnerMasks, wanted);
        }
    }

    /** The wanted bits that no partner in the window has, once the other bands are applied too. */
    private long unsupported(int row, int first, int end, long[] partnerMasks, long wanted) {
        int others = isWindowed ? 1 : 0;
        for (int partner = first; partner < end && wanted != 0; partner++) {
            if (partner - first == MOST_TRIES) {
                return 0;
            } else if ((partnerMasks[partner] & wanted) != 0 && meets(others, row, partner)) {
                wanted &= ~partnerMasks[partner];
            }
        }
        return wanted;
    }

    private boolean meets(int firstBand, int row, int partner) {
        for (int index = firstBand; index < bands.length; index++) {
            Band band = bands[index];
            double value = band.values[partner];
            if (value < band.low[row] | value > band.high[row]) {
                return false;
            }
        }
        return true;
    }

    private static int skipBelow(double[] sorted, int from, int to, double low) {
        while (from < to && sorted[from] < low) {
            from++;
        }
        return from;
    }

    private static boolean isSorted(Band band, int targetOrder, int sourceOrder) {
        return band.own.column() == targetOrder && band.partner.column() == sourceOrder;
    }

    /** A band between these measures that still lacks its floor, or its ceiling. */
    private static Band vacant(List<Band> bands, Measure own, Measure partner, boolean forFloor) {
        for (Band band : bands) {
            boolean isSame = band.own.column() == own.column() && band.partner.column() == partner.column();
            if (isSame && (forFloor ? band.floor : band.ceiling) == null) {
                return band;
            }
        }
        bands.add(new Band(own, partner));
        return bands.get(bands.size() - 1);
    }
}
