package hypercube.core.stats;

import hypercube.core.query.ImpliedBounds;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import hypercube.core.tile.ColumnExtent;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RecordLayout;
import hypercube.core.tile.RowExtents;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.WordColumn;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The answer to a {@link StatisticsRequest} over some splits. Sketches add up to the same whole in any order. */
public final class AtomSketch implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int SPOTTING_ROWS = 256;
    private static final int MEASURED_ROWS = 256;
    private static final int LEAST_SPLIT_ENTRIES = 16;

    /** Renders a key for people. */
    public interface KeyFormatter {
        String of(InputChunk chunk, int column, int row);
    }

    private final StatisticsRequest request;
    private final Map<Integer, KeyHistogram> histograms = new HashMap<>();
    private final Map<Integer, List<int[]>> fingerprints = new HashMap<>();
    private final Map<Integer, RowSample> samples = new TreeMap<>();
    private final Map<Integer, Long> statedRows = new HashMap<>();
    private final Map<Integer, Double> heapBytes = new HashMap<>();
    private final Map<Integer, ColumnExtent> extents = new HashMap<>();
    private final Set<Integer> outOfRangeColumns = new HashSet<>();
    private final List<Integer> sampled;

    public AtomSketch(JoinQuery query, StatisticsRequest request) {
        this.request = request;
        request.keys().forEach(column -> histograms.put(column, new KeyHistogram(request.slots())));
        request.collected().forEach(column -> fingerprints.put(column, new ArrayList<>()));
        // Every atom of the source is costed from any sample, so it holds the columns of all.
        long readers = query.readers(query.atom(request.atom()).source());
        var keys = Arrays.stream(JoinQuery.members(readers))
                .boxed()
                .flatMap(atom -> query.atom(atom).keys().stream().map(key -> key.column()));
        sampled = Stream.concat(keys, measures(query, readers).map(Measure::column))
                .distinct()
                .toList();
    }

    /** Begins one of the source's {@code splits}; hand its chunks to the result, and then close that. */
    public SplitSketcher split(JoinQuery query, int split, int splits, KeyFormatter names) {
        return new SplitSketcher(query, split, Math.max(LEAST_SPLIT_ENTRIES, request.sampleSize() / splits + 1), names);
    }

    public final class SplitSketcher {
        private final int split;
        private final long readers;
        private final List<Measure> doubtful;
        private final RowSample.Builder sample;
        private final KeyFormatter names;
        private boolean spotted;

        private SplitSketcher(JoinQuery query, int split, int quota, KeyFormatter names) {
            this.split = split;
            this.readers = query.readers(query.atom(request.atom()).source());
            this.doubtful = measures(query, request.twins())
                    .filter(Measure::mayBeOutOfRange)
                    .toList();
            this.sample = new RowSample.Builder(sampled, quota, split);
            this.names = names;
        }

        public void add(InputChunk chunk) {
            long[] live = chunk.live(request.atom());
            int count = RowSets.count(live);
            for (int atom : JoinQuery.members(request.twins())) {
                statedRows.merge(atom, chunk.statedRows(atom), Long::sum);
            }
            if (count == 0) {
                return;
            }
            sample.add(chunk, live, readers);
            WordColumn[] columns = chunk.rows().columns();
            histograms.forEach((column, histogram) -> histogram(
                    histogram, columns[column], live, count == chunk.rows().size()));
            fingerprints.forEach((column, all) -> all.add(distinctFingerprints(columns[column].words(), live)));
            for (int column = 0; column < columns.length; column++) {
                if (columns[column] != null && columns[column].heap() != null) {
                    double share = (double) count / chunk.rows().size();
                    heapBytes.merge(column, Math.rint(share * columns[column].heap().length), Double::sum);
                }
            }
            measure(columns, live);
            for (Measure measure : doubtful) {
                long[] words = columns[measure.column()].words();
                if (RowSets.count(RowSets.keep(live, row -> measure.isOutOfRange(words[row]))) > 0) {
                    outOfRangeColumns.add(measure.column());
                }
            }
            if (!spotted) {
                spotted = true;
                histograms.forEach((column, histogram) -> spot(histogram, chunk, column, live));
            }
        }

        public void close() {
            samples.put(split, sample.build());
        }

        /** Notes the columns' extents in some rows from all over the chunk. */
        private void measure(WordColumn[] columns, long[] live) {
            BitSet rows = BitSet.valueOf(live);
            int step = 1 + rows.length() / MEASURED_ROWS;
            long[] words = new long[MEASURED_ROWS];
            for (int number = 0; number < columns.length; number++) {
                WordColumn column = columns[number];
                if (column != null) {
                    int count = 0;
                    for (int row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + step)) {
                        words[count++] = column.heap() == null ? column.words()[row] : column.length(row);
                    }
                    var extent = ColumnExtent.of(words, count, column.nulls() != null, column.heap() != null);
                    extents.merge(number, extent, ColumnExtent::union);
                }
            }
        }

        private void histogram(KeyHistogram histogram, WordColumn column, long[] live, boolean whole) {
            if (whole && live.length * 4 > request.slots()) {
                histogram.add(column.remember(
                        request.slots(), () -> new KeyHistogram(request.slots()).add(column.words(), live)));
            } else {
                histogram.add(column.words(), live);
            }
        }

        /** Names the keys that turn up more than once among a few rows. */
        private void spot(KeyHistogram histogram, InputChunk chunk, int column, long[] live) {
            long[] keys = chunk.rows().words(column);
            Map<Long, Integer> times = new HashMap<>();
            int step = Math.max(1, live.length / SPOTTING_ROWS);
            for (int at = 0; at < live.length; at += step) {
                long rest = live[at];
                for (int taken = 0; rest != 0 && taken * live.length < SPOTTING_ROWS; taken++, rest &= rest - 1) {
                    int row = at * 64 + Long.numberOfTrailingZeros(rest);
                    if (times.merge(keys[row], 1, Integer::sum) > 1) {
                        histogram.sight(keys[row], names.of(chunk, column, row), 1);
                    }
                }
            }
        }
    }

    public AtomSketch add(AtomSketch other) {
        histograms.forEach((column, histogram) -> histogram.add(other.histograms.get(column)));
        fingerprints.forEach((column, all) -> all.addAll(other.fingerprints.get(column)));
        samples.putAll(other.samples);
        other.statedRows.forEach((atom, rows) -> statedRows.merge(atom, rows, Long::sum));
        other.heapBytes.forEach((column, bytes) -> heapBytes.merge(column, bytes, Double::sum));
        other.extents.forEach((column, extent) -> extents.merge(column, extent, ColumnExtent::union));
        outOfRangeColumns.addAll(other.outOfRangeColumns);
        return this;
    }

    /**
     * Makes a sketch of many splits small enough that the driver can read one from each of hundreds of executors. The whole
     * then depends on which splits were condensed together.
     *
     * @param splits those of the whole source, which must have about equally many rows
     */
    public void condense(int splits) {
        if ((long) LEAST_SPLIT_ENTRIES * splits <= 2L * request.sampleSize() || samples.size() < 2) {
            return;
        }
        int entries = (int) Math.max(LEAST_SPLIT_ENTRIES, 2L * request.sampleSize() * samples.size() / splits);
        RowSample pooled = RowSample.pool(sampled, samples.values(), entries);
        int first = samples.keySet().iterator().next();
        samples.clear();
        samples.put(first, pooled);
        histograms.values().forEach(KeyHistogram::keepHeaviestNames);
    }

    /** What the planner is told about each of the request's twins. */
    Map<Integer, AtomStatistics> profiles(JoinQuery query) {
        RowSample sample = RowSample.pool(sampled, samples.values(), request.sampleSize());
        Map<Integer, AtomStatistics> profiles = new HashMap<>();
        for (int atom : JoinQuery.members(request.twins())) {
            var keys = query.atom(atom).keys().stream()
                    .map(key -> histograms.get(key.column()))
                    .toList();
            double heap = query.atom(atom).columns().stream()
                    .mapToDouble(column -> heapBytes.getOrDefault(column, 0.0))
                    .sum();
            double width = Long.BYTES * query.atom(atom).columns().size() + heap / Math.max(1, sample.rows());
            var layout = new RecordLayout(
                    query.atom(atom).columns(), new RowExtents(RowExtents.EMPTY.weights(), extents), 0);
            double packed = layout.recordBytes() + (layout.needsHeap() ? heap / Math.max(1, sample.rows()) : 0);
            profiles.put(
                    atom,
                    new AtomStatistics(sample.rows(), statedRows.getOrDefault(atom, 0L), width, packed, keys, sample));
        }
        return profiles;
    }

    boolean isOutOfRange(Measure measure) {
        return JoinQuery.has(request.twins(), measure.atom()) && outOfRangeColumns.contains(measure.column());
    }

    List<int[]> fingerprints(int column) {
        return fingerprints.get(column);
    }

    private static Stream<Measure> measures(JoinQuery query, long atoms) {
        return ImpliedBounds.measures(query.bounds()).stream().filter(measure -> JoinQuery.has(atoms, measure.atom()));
    }

    private static int[] distinctFingerprints(long[] keys, long[] live) {
        int[] all = RowSets.rows(live);
        Arrays.setAll(all, i -> KeyFilter.fingerprint(keys[all[i]]));
        // A repeat is only wasted bytes, so forgetting a key on a collision is harmless.
        int[] recent = new int[Integer.highestOneBit(all.length)];
        int count = 0;
        for (int fingerprint : all) {
            int at = fingerprint & recent.length - 1;
            if (recent[at] != fingerprint || fingerprint == 0) {
                recent[at] = all[count++] = fingerprint;
            }
        }
        return Arrays.copyOf(all, count);
    }
}
