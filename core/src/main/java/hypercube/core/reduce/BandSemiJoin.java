package hypercube.core.reduce;

import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import hypercube.core.tile.RowSets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Keeps the rows of a target that have a partner in a source: a row with the same key that meets the bounds between the
 * two atoms. It works on a batch of keys, one measure at a time, and searches only each row's {@link PartnerWindow}.
 */
final class BandSemiJoin {
    /** A row whose search has taken more steps is kept. A step tries one partner, or rules out a block of them. */
    private static final int MOST_STEPS = 256;

    /** What each of the source's rows adds to the steps of a batch, if the searches are to decide those rows too. */
    private static final int STEPS_PER_PARTNER = 32;

    /** Indexing a row of the source costs about as much as trying so many pairs. */
    private static final int PAIRS_WORTH_INDEXING = 3;

    private final MeasureBand[] bands;
    private final boolean carriesMasks;
    private final FormulaEvaluator evaluator = new FormulaEvaluator();
    private final PartnerWindow window = new PartnerWindow();
    private final BandBitmap bitmap = new BandBitmap();

    /** How many of the bands every row of a window meets: the first, or none. */
    private int impliedBands;

    /** The band that the bitmap has for this batch, or null. */
    private MeasureBand indexed;

    private long spareSteps;
    private int markedFrom;
    private int markedTo;
    private long[] wanted = new long[0];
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
        if (bands.length == 0) {
            matchKeys(target, source, keyCount, partnerMasks);
            return wanted;
        }
        boolean needsNoMasks = partnerMasks == null
                || window.pairs > PAIRS_WORTH_INDEXING * (long) source.count && narrowToUnions(source);
        boolean isDecided = needsNoMasks && bands.length == impliedBands;
        Arrays.fill(kept, 0, target.count, 0);
        for (int at = 0; at < window.count; at++) {
            int row = window.rows[at];
            kept[row] = isDecided ? wanted[row] : supported(row, window.starts[at], window.ends[at], partnerMasks);
        }
        return kept;
    }

    /** Whether {@link #markPairs} can do its work. */
    boolean hasOnlyBounds() {
        return bands.length > 0 && !carriesMasks;
    }

    /** Does this semi-join and its reverse at once, by marking the rows of both sides that have a partner. */
    void markPairs(CandidateRows target, CandidateRows source, int keyCount) {
        load(target, source, keyCount);
        spareSteps = (long) STEPS_PER_PARTNER * source.count;
        markedFrom = markedTo = 0;
        for (int at = 0; at < window.count; at++) {
            int row = window.rows[at];
            long found = bands.length == impliedBands
                    ? markAll(window.starts[at], window.ends[at], source.marks)
                    : markPartners(row, window.starts[at], window.ends[at], source.marks);
            target.marks[row >>> 6] |= found << row;
        }
    }

    private void load(CandidateRows target, CandidateRows source, int keyCount) {
        wanted = BatchArrays.atLeast(wanted, target.count);
        kept = BatchArrays.atLeast(kept, target.count);
        if (target.masks == null) {
            Arrays.fill(wanted, 0, target.count, -1);
        } else {
            System.arraycopy(target.masks, 0, wanted, 0, target.count);
        }
        if (bands.length == 0) {
            return;
        }
        for (MeasureBand band : bands) {
            band.load(target, source, keyCount, evaluator, wanted);
        }
        Arrays.sort(bands, Comparator.comparingDouble(MeasureBand::disorder));
        impliedBands = window.load(bands, source, keyCount) ? 1 : 0;
        window.find(target, source, keyCount, wanted);
        boolean hasLongWindows = window.pairs > PAIRS_WORTH_INDEXING * ((long) source.count + window.count);
        indexed = hasLongWindows && bands.length > impliedBands ? narrowestBand() : null;
        if (indexed != null) {
            bitmap.load(indexed.values, source.count);
        }
    }

    /** A guess at the band that rules out most of a window. */
    private MeasureBand narrowestBand() {
        return Arrays.stream(bands)
                .filter(band -> band.floor != null && band.ceiling != null)
                .filter(band -> band.disorder() >= PartnerWindow.MOST_DISORDER)
                .findFirst()
                .orElse(bands[bands.length - 1]);
    }

    private void matchKeys(CandidateRows target, CandidateRows source, int keyCount, long[] partnerMasks) {
        for (int key = 0, from = 0, first = 0; key < keyCount; from = target.ends[key], first = source.ends[key++]) {
            int last = source.ends[key];
            long union = partnerMasks != null ? union(partnerMasks, first, last) : first == last ? 0 : -1;
            for (int row = from; union != -1 && row < target.ends[key]; row++) {
                wanted[row] &= union;
            }
        }
    }

    /**
     * Returns 1 if the row has a partner, and otherwise 0. Once it has one, only rows that are not marked yet are tried. A
     * search that has run out of steps marks the rest of its window.
     */
    private long markPartners(int row, int start, int end, long[] marks) {
        long found = 0;
        int steps = 0;
        for (int block = start >>> 6; block <= end - 1 >>> 6; block++) {
            if (++steps > MOST_STEPS + spareSteps) {
                spareSteps = 0;
                return markAll(block << 6, end, marks);
            }
            long marked = marks[block];
            for (long left = candidates(row, block, start, end); (left &= ~(marked & -found)) != 0; left &= left - 1) {
                long meets = meets(row, block << 6 | Long.numberOfTrailingZeros(left)) ? 1 : 0;
                marked |= left & -left & -meets;
                found |= meets;
                steps++;
            }
            marks[block] = marked;
        }
        spareSteps -= Math.min(spareSteps, Math.max(0, steps - MOST_STEPS));
        return found;
    }

    /** Returns 1. It passes over the stretch that it has marked last, since a busy key's windows overlap. */
    private long markAll(int start, int end, long[] marks) {
        if (end - start <= Long.SIZE) {
            RowSets.addAll(marks, start, end);
        } else if (start > markedTo || end < markedFrom) {
            RowSets.addAll(marks, markedFrom = start, markedTo = end);
        } else {
            RowSets.addAll(marks, start, markedFrom);
            RowSets.addAll(marks, markedTo, end);
            markedFrom = Math.min(start, markedFrom);
            markedTo = Math.max(end, markedTo);
        }
        return 1;
    }

    /**
     * The wanted bits that some partner has, or all of them if the search takes too long.
     *
     * @param partnerMasks null if every partner has all the bits
     */
    private long supported(int row, int start, int end, long[] partnerMasks) {
        long missing = wanted[row];
        for (int block = start >>> 6, steps = 0; block <= end - 1 >>> 6 && missing != 0; block++) {
            if (++steps > MOST_STEPS) {
                return wanted[row];
            }
            for (long left = candidates(row, block, start, end); left != 0 && missing != 0; left &= left - 1) {
                int partner = block << 6 | Long.numberOfTrailingZeros(left);
                long mask = partnerMasks == null ? -1 : partnerMasks[partner];
                missing &= meets(row, partner) ? ~mask : -1;
                steps++;
            }
        }
        return wanted[row] & ~missing;
    }

    /** Those of a block's rows that are in the window, unless the bitmap rules them out. */
    private long candidates(int row, int block, int start, int end) {
        long rows = -1L << Math.max(0, start - (block << 6)) & -1L >>> Math.max(0, (block + 1 << 6) - end);
        return indexed == null
                ? rows
                : rows
                        & bitmap.rowsBetween(
                                block, bitmap.bucketOf(indexed.low[row]), bitmap.bucketOf(indexed.high[row]));
    }

    /**
     * Narrows what each row wants to the union of the masks in a sliding window, in constant time for each row. That is the
     * union of a suffix of the older rows, whose unions were all computed at once, and of the rows that have entered since.
     * The sliding window only moves forward, so a row whose own starts earlier is left as it is.
     *
     * @return whether each union was that of exactly the row's window
     */
    private boolean narrowToUnions(CandidateRows source) {
        suffixMasks = BatchArrays.atLeast(suffixMasks, source.count);
        boolean areExact = true;
        long entered = 0;
        for (int at = 0, oldest = 0, middle = 0, end = 0; at < window.count; at++) {
            int start = window.starts[at];
            areExact &= start >= oldest && window.ends[at] >= end;
            if (start >= middle) {
                middle = end = window.ends[at];
                entered = 0;
                long union = 0;
                for (int partner = end - 1; partner >= start; partner--) {
                    suffixMasks[partner] = union |= source.masks[partner];
                }
                oldest = start;
            }
            for (; end < window.ends[at]; end++) {
                entered |= source.masks[end];
            }
            wanted[window.rows[at]] &= start < oldest ? -1 : suffixMasks[start] | entered;
        }
        return areExact;
    }

    /** For a partner in the row's window. The bands that made the window are the least likely to fail, and come last. */
    private boolean meets(int row, int partner) {
        boolean meets = bands[bands.length - 1].allows(row, partner);
        for (int index = bands.length - 2; index >= impliedBands && meets; index--) {
            meets = bands[index].allows(row, partner);
        }
        return meets;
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
