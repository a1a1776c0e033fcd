package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the rows of a target that have a partner in a source: a row with the same key that meets the bounds between the
 * two atoms. It works on a batch of keys, one measure at a time, and searches only each row's {@link PartnerWindow}.
 */
final class BandSemiJoin {
    /** A row whose search has gone on for longer is kept. */
    private static final int MOST_TRIES = 256;

    /** Trying more pairs than this for each row of a key costs more than two semi-joins, which stop at one partner. */
    private static final int MOST_PAIRS_PER_ROW = 8;

    private final MeasureBand[] bands;
    private final boolean carriesMasks;
    private final FormulaEvaluator evaluator = new FormulaEvaluator();
    private final PartnerWindow window = new PartnerWindow();

    /** How many of the bands every row of a window meets: the first, or none. */
    private int impliedBands;

    private long[] kept = new long[0];
    private long[] suffixMasks = new long[0];

    /** @param sourceOrder the column by which the source's rows of each key are sorted */
    BandSemiJoin(List<InequalityBound> bounds, int target, int source, int sourceOrder, boolean carriesMasks) {
        List<MeasureBand> all = new ArrayList<>();
        for (InequalityBound bound : bounds) {
            if (bound.low().atom() == target && bound.high().atom() == source) {
                vacant(all, bound.low(), bound.high(), true, sourceOrder).floor = bound;
            } else if (bound.high().atom() == target && bound.low().atom() == source) {
                vacant(all, bound.high(), bound.low(), false, sourceOrder).ceiling = bound;
            }
        }
        this.bands = all.toArray(MeasureBand[]::new);
        this.carriesMasks = carriesMasks;
    }

    /** For each of the target's rows, the bits of its mask that some partner supports. It is valid until the next call. */
    long[] match(CandidateRows target, CandidateRows source, int keyCount) {
        load(target, source, keyCount);
        long[] partnerMasks = carriesMasks ? source.masks : null;
        if (partnerMasks != null && suffixMasks.length < source.count) {
            suffixMasks = new long[source.rows.length];
        }
        for (int key = 0, from = 0, first = 0; key < keyCount; from = target.ends[key], first = source.ends[key++]) {
            int to = target.ends[key];
            int last = source.ends[key];
            if (first == last) {
                Arrays.fill(kept, from, to, 0);
            } else if (partnerMasks != null && bands.length > 0) {
                narrowMasks(from, to, first, last, partnerMasks);
            } else if (partnerMasks != null) {
                long union = union(partnerMasks, first, last);
                for (int row = from; row < to; row++) {
                    kept[row] &= union;
                }
            } else if (bands.length > 0) {
                findPartners(from, to, first, last);
            }
        }
        return kept;
    }

    /** Whether it is worth trying {@link #markPairs} for. */
    boolean hasOnlyBounds() {
        return bands.length > 0 && !carriesMasks;
    }

    /**
     * Does this semi-join and its reverse at once, by listing the pairs and marking both of their rows. At a key with too
     * many pairs for that it marks all the rows. Returns how many rows such keys have.
     */
    int markPairs(CandidateRows target, CandidateRows source, int keyCount) {
        load(target, source, keyCount);
        int undecidedRows = 0;
        for (int key = 0, from = 0, first = 0; key < keyCount; from = target.ends[key], first = source.ends[key++]) {
            int to = target.ends[key];
            int last = source.ends[key];
            if (from < to && first < last && !markPairs(from, to, first, last, target.marks, source.marks)) {
                Arrays.fill(target.marks, from, to, -1);
                Arrays.fill(source.marks, first, last, -1);
                undecidedRows += to - from + last - first;
            }
        }
        return undecidedRows;
    }

    private void load(CandidateRows target, CandidateRows source, int keyCount) {
        kept = kept.length < target.count ? new long[target.rows.length] : kept;
        if (target.masks == null) {
            Arrays.fill(kept, 0, target.count, -1);
        } else {
            System.arraycopy(target.masks, 0, kept, 0, target.count);
        }
        if (bands.length > 0) {
            for (MeasureBand band : bands) {
                band.load(target, source, keyCount, evaluator, kept);
            }
            Arrays.sort(bands, Comparator.comparingDouble(MeasureBand::disorder));
            impliedBands = window.load(bands, source, keyCount) ? 1 : 0;
        }
    }

    /** Gives up, and returns false, as soon as the rows so far have tried more than their share of the pairs. */
    private boolean markPairs(int from, int to, int first, int last, long[] targetMarks, long[] sourceMarks) {
        long share = MOST_PAIRS_PER_ROW * (1L + (last - first) / (to - from));
        long allowed = MOST_TRIES;
        for (int row = from, start = first; row < to; row++) {
            if (kept[row] != 0) {
                int partner = start = window.start(row, first, last, start);
                long found = 0;
                for (; partner < last && !window.endsBefore(row, partner); partner++) {
                    if (meets(row, partner)) {
                        sourceMarks[partner] = found = -1;
                    }
                }
                targetMarks[row] |= found;
                allowed += share - (partner - start);
                if (allowed < 0) {
                    return false;
                }
            }
        }
        return true;
    }

    /** For the target's rows {@code from..to} and the source's {@code first..last}, which have one key. */
    private void findPartners(int from, int to, int first, int last) {
        for (int row = from, start = first; row < to; row++) {
            if (kept[row] != 0) {
                int partner = start = window.start(row, first, last, start);
                int giveUp = Math.min(last, start + MOST_TRIES);
                while (partner < giveUp && !window.endsBefore(row, partner) && !meets(row, partner)) {
                    partner++;
                }
                if (partner == last || window.endsBefore(row, partner)) {
                    kept[row] = 0;
                }
            }
        }
    }

    /**
     * The union of the masks in a sliding window takes constant time for each row: it is the union of a suffix of the
     * older rows, whose unions were all computed at once, and of the rows that have entered since. That window only
     * moves forward, so a row whose own starts earlier has the rows in between added.
     */
    private void narrowMasks(int from, int to, int first, int last, long[] partnerMasks) {
        int start = first;
        int oldest = first;
        int middle = first;
        int end = first;
        long entered = 0;
        for (int row = from; row < to; row++) {
            if (kept[row] == 0) {
                continue;
            }
            start = window.start(row, first, last, start);
            oldest = Math.max(oldest, start);
            for (end = Math.max(oldest, end); end < last && !window.endsBefore(row, end); end++) {
                entered |= partnerMasks[end];
            }
            if (oldest > middle) {
                long union = 0;
                for (int partner = end - 1; partner >= oldest; partner--) {
                    suffixMasks[partner] = union |= partnerMasks[partner];
                }
                middle = end;
                entered = 0;
            }
            long earlier = oldest - start > MOST_TRIES ? -1 : union(partnerMasks, start, oldest);
            long wanted = kept[row] & (earlier | (oldest < middle ? suffixMasks[oldest] | entered : entered));
            boolean isDecided = wanted == 0 || bands.length == impliedBands && !window.endsBefore(row, end - 1);
            kept[row] = isDecided ? wanted : wanted & ~unsupported(row, start, end, partnerMasks, wanted);
        }
    }

    /** The wanted bits that no partner has, once all the bands are applied. */
    private long unsupported(int row, int start, int end, long[] partnerMasks, long wanted) {
        for (int partner = start; partner < end && wanted != 0 && !window.endsBefore(row, partner); partner++) {
            if (partner - start == MOST_TRIES) {
                return 0;
            } else if ((partnerMasks[partner] & wanted) != 0 && meets(row, partner)) {
                wanted &= ~partnerMasks[partner];
            }
        }
        return wanted;
    }

    /** For a partner in the row's window. The bands that made the window are the least likely to fail, and come last. */
    private boolean meets(int row, int partner) {
        for (int index = bands.length - 1; index >= impliedBands; index--) {
            if (!bands[index].allows(row, partner)) {
                return false;
            }
        }
        return true;
    }

    private static long union(long[] masks, int from, int to) {
        long union = 0;
        for (int row = from; row < to; row++) {
            union |= masks[row];
        }
        return union;
    }

    /** A band between these measures that still lacks its floor, or its ceiling. */
    private static MeasureBand vacant(
            List<MeasureBand> bands, Measure own, Measure partner, boolean forFloor, int sourceOrder) {
        for (MeasureBand band : bands) {
            boolean isSame = band.own.equals(own.formula()) && band.partner.equals(partner.formula());
            if (isSame && (forFloor ? band.floor : band.ceiling) == null) {
                return band;
            }
        }
        bands.add(new MeasureBand(own.formula(), partner.formula(), sourceOrder));
        return bands.get(bands.size() - 1);
    }
}
