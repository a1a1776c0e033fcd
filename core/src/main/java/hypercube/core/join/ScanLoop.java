package hypercube.core.join;

import hypercube.core.query.Bound;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Takes an atom's matching rows one by one: those that pass its bounds, that the other atoms have keys for, and that
 * pass its conditions. Lookups miss the cache, so they are made for a batch of rows at a time and overlap.
 */
final class ScanLoop implements Loop {
    private static final int WORTH_TOUCHING = 16;
    private static final int TOUCHED_MATCHES = 4;
    /** A bound between one of this atom's measures and a measure of an atom that is scanned before it. */
    record Limit(Bound bound, boolean upper, int measure, Cursor other, int otherMeasure) {}

    /** Another atom, to be narrowed at one of its keys by one of this atom's. */
    record Probe(int key, Cursor other, int level) {}

    private final Cursor cursor;
    private final Limit[] limits;
    private final Probe[] lookups;
    private final Probe[] narrowings;
    private final BooleanSupplier[] conditions;
    private final int firstMeasure;
    private final long[] lows;
    private final long[] highs;
    private final int[] batch;
    /** By lookup and position in the batch. */
    private final long[][] found;

    private int position;
    private int end;
    private int taken;
    private int filled;
    /** Written so that the reads that fill the cache are not optimised away. */
    long touched;

    ScanLoop(Cursor cursor, List<Limit> limits, List<Probe> probes, List<BooleanSupplier> conditions, int batchRows) {
        this.cursor = cursor;
        this.limits = limits.toArray(Limit[]::new);
        this.lookups = probes.stream().filter(probe -> probe.level == 0).toArray(Probe[]::new);
        this.narrowings = probes.stream().filter(probe -> probe.level > 0).toArray(Probe[]::new);
        this.conditions = conditions.toArray(BooleanSupplier[]::new);
        this.firstMeasure = cursor.shape.keys().size();
        this.lows = new long[cursor.values.length];
        this.highs = new long[cursor.values.length];
        this.batch = new int[batchRows];
        this.found = new long[lookups.length][batchRows];
    }

    @Override
    public void open() {
        position = Index.from(cursor.matches());
        end = Index.to(cursor.matches());
        taken = filled = 0;
        Arrays.fill(lows, Long.MIN_VALUE);
        Arrays.fill(highs, Long.MAX_VALUE - 1);
        for (Limit limit : limits) {
            double other = limit.other.values[limit.otherMeasure];
            if (limit.upper) {
                highs[limit.measure] = Math.min(highs[limit.measure], Index.sortable(limit.bound.ceiling(other)));
            } else {
                lows[limit.measure] = Math.max(lows[limit.measure], Index.sortable(limit.bound.floor(other)));
            }
        }
        if (cursor.shape.seeks()) {
            long[] sorted = cursor.index.lanes[firstMeasure];
            position = Index.seek(sorted, position, end, lows[0]);
            end = Index.gallop(sorted, position, end, highs[0] + 1);
        }
    }

    @Override
    public boolean next() {
        while (true) {
            while (taken < filled) {
                if (accept(taken++)) {
                    return true;
                }
            }
            if (position >= end) {
                return false;
            }
            fill();
        }
    }

    private void fill() {
        long[][] lanes = cursor.index.lanes;
        int count = Math.min(batch.length, end - position);
        for (int i = 0; i < count; i++) {
            batch[i] = position++;
        }
        for (int measure = cursor.shape.seeks() ? 1 : 0; measure < lows.length && limits.length > 0; measure++) {
            count = keepBetween(lanes[firstMeasure + measure], lows[measure], highs[measure], count);
        }
        for (int lookup = 0; lookup < lookups.length && count > 0; lookup++) {
            count = keepFound(lookup, lanes[lookups[lookup].key], count);
        }
        for (int lookup = 0; lookup < lookups.length && count > 1; lookup++) {
            Index other = lookups[lookup].other.index;
            for (int lane = 1; lane < Math.min(3, other.lanes.length); lane++) {
                touch(other.lanes[lane], found[lookup], count);
            }
        }
        if (count >= WORTH_TOUCHING) {
            touchValues(count);
        }
        taken = 0;
        filled = count;
    }

    /** Where most rows reach the output, reading their values one tuple at a time would miss the cache at each. */
    private void touchValues(int count) {
        long sum = 0;
        for (int i = cursor.isRead(count) ? 0 : count; i < count; i++) {
            sum += cursor.touch(batch[i]);
        }
        for (int lookup = 0; lookup < lookups.length; lookup++) {
            Cursor other = lookups[lookup].other;
            for (int i = other.shape.sortedKeys() == 1 && other.isRead(count) ? 0 : count; i < count; i++) {
                int from = Index.from(found[lookup][i]);
                for (int at = from, to = Math.min(Index.to(found[lookup][i]), from + TOUCHED_MATCHES); at < to; at++) {
                    sum += other.touch(at);
                }
            }
        }
        touched = sum;
    }

    private int keepBetween(long[] values, long low, long high, int count) {
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long value = values[batch[kept] = batch[i]];
            kept += value >= low & value <= high ? 1 : 0;
        }
        return kept;
    }

    private int keepFound(int lookup, long[] keys, int count) {
        Index other = lookups[lookup].other.index;
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += other.touch(keys[batch[i]]);
        }
        touched = sum;
        int kept = 0;
        for (int i = 0; i < count; i++) {
            long range = other.lookUp(keys[batch[i]]);
            for (int earlier = 0; earlier < lookup; earlier++) {
                found[earlier][kept] = found[earlier][i];
            }
            found[lookup][kept] = range;
            batch[kept] = batch[i];
            kept += range != 0 ? 1 : 0;
        }
        return kept;
    }

    private void touch(long[] lane, long[] ranges, int count) {
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += lane[Index.from(ranges[i])] + lane[Index.to(ranges[i]) - 1];
        }
        touched = sum;
    }

    private boolean accept(int i) {
        int at = cursor.position = batch[i];
        long[][] lanes = cursor.index.lanes;
        for (int lookup = 0; lookup < lookups.length; lookup++) {
            lookups[lookup].other.ranges[1] = found[lookup][i];
        }
        for (Probe probe : narrowings) {
            Cursor other = probe.other;
            long range = other.index.narrow(probe.level, other.ranges[probe.level], lanes[probe.key][at]);
            if (range == 0) {
                return false;
            }
            other.ranges[probe.level + 1] = range;
        }
        for (int measure = 0; measure < lows.length; measure++) {
            cursor.values[measure] = Index.value(lanes[firstMeasure + measure][at]);
        }
        for (BooleanSupplier condition : conditions) {
            if (!condition.getAsBoolean()) {
                return false;
            }
        }
        return true;
    }
}
