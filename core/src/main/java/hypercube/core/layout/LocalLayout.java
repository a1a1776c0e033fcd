package hypercube.core.layout;

import hypercube.core.query.Formula;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.RowSets;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The shards that one member of a layout holds: its own, which have places, and its spare copies of others'. */
public final class LocalLayout {
    private static final int SAMPLED_STRING_BYTES = 16 << 20;

    private final LayoutSpec spec;
    private final ShardAssignment assignment;
    private final int member;
    private final List<LayoutStorage> storages;

    /** By table, copy and place. */
    private final KeyedShard[][][] shards;

    /** Likewise, where the shards of the layout's own tables are kept. */
    private final LayoutStorage[][][] parts;

    /** By the shard's number. */
    private final Map<Integer, Held> spares;

    /** One shard, by table and copy. */
    private record Held(KeyedShard[][] copies, LayoutStorage[][] parts) {}

    /** The rows of a shard in all tables and copies, and a checksum that tells whether it has come out the same again. */
    public record ShardDigest(int shard, long rows, long checksum) implements Serializable {}

    /**
     * What some members hold of one table.
     *
     * @param extremes by column
     */
    public record TableSummary(long rows, List<ColumnExtremes> extremes, OrderLags lags) implements Serializable {
        /** Of these rows alone. If they are a sample, no answer may rely on it. */
        public static TableSummary of(ColumnarRows rows, int orderColumn) {
            var encoder = new ColumnEncoder(rows.size());
            var extremes = Stream.of(rows.columns())
                    .map(column -> encoder.encode(column).extremes());
            return new TableSummary(rows.size(), extremes.toList(), OrderLags.of(rows, orderColumn));
        }

        public Formula.Extent extent(Formula formula) {
            return formula.extent(read -> extremes.get(read.column()).extent(read.floating()));
        }

        /** With a {@link FactColumn}. Nothing is said of the numbers of other facts. */
        public TableSummary withFact(int column, ColumnExtremes own) {
            var all = IntStream.range(0, Math.max(extremes.size(), column + 1))
                    .mapToObj(at -> at == column ? own : at < extremes.size() ? extremes.get(at) : null);
            return new TableSummary(rows, all.toList(), lags);
        }

        public TableSummary and(TableSummary other) {
            var both = IntStream.range(0, extremes.size())
                    .mapToObj(column -> extremes.get(column).and(other.extremes.get(column)));
            return new TableSummary(rows + other.rows, both.toList(), lags.and(other.lags));
        }
    }

    LocalLayout(
            LayoutSpec spec,
            ShardAssignment assignment,
            int member,
            List<LayoutStorage> storages,
            KeyedShard[][][] shards,
            LayoutStorage[][][] parts) {
        this(spec, assignment, member, storages, shards, parts, new ConcurrentHashMap<>());
    }

    private LocalLayout(
            LayoutSpec spec,
            ShardAssignment assignment,
            int member,
            List<LayoutStorage> storages,
            KeyedShard[][][] shards,
            LayoutStorage[][][] parts,
            Map<Integer, Held> spares) {
        this.spares = spares;
        this.parts = parts;
        this.spec = spec;
        this.assignment = assignment;
        this.member = member;
        this.storages = storages;
        this.shards = shards;
    }

    /** With the tables of another layout under the same assignment, which are numbered on from this one's. It has no spares. */
    public LocalLayout and(LocalLayout more) {
        if (more.places() != places()
                || IntStream.range(0, places()).anyMatch(place -> more.shardAt(place) != shardAt(place))) {
            throw new IllegalArgumentException("The tables are not in the same places");
        }
        var tables = Stream.concat(spec.tables().stream(), more.spec.tables().stream());
        var all = Stream.concat(Stream.of(shards), Stream.of(more.shards)).toArray(KeyedShard[][][]::new);
        var both = Stream.concat(storages.stream(), more.storages.stream()).toList();
        return new LocalLayout(spec.withTables(tables.toList()), assignment, member, both, all, parts);
    }

    /** As if its own shards were those that another assignment gives this member. It must have them all, perhaps as spares. */
    public LocalLayout placedAs(ShardAssignment other) {
        List<Held> own = IntStream.range(0, other.count(member))
                .mapToObj(place -> held(other.shard(member, place)))
                .toList();
        var placed = new KeyedShard[shards.length][][];
        var kept = new LayoutStorage[shards.length][][];
        for (int table = 0; table < shards.length; table++) {
            placed[table] = new KeyedShard[shards[table].length][own.size()];
            kept[table] = new LayoutStorage[shards[table].length][own.size()];
            for (int copy = 0; copy < shards[table].length; copy++) {
                for (int place = 0; place < own.size(); place++) {
                    placed[table][copy][place] = own.get(place).copies[table][copy];
                    kept[table][copy][place] = own.get(place).parts[table][copy];
                }
            }
        }
        return new LocalLayout(spec, other, member, storages, placed, kept);
    }

    /** Keeps a shard that another layout of the same tables has on this member, for as long as its own storage. */
    public void keepSpare(int shard, LocalLayout from) {
        spares.computeIfAbsent(
                shard,
                any -> from.reading(() -> {
                    Held theirs = from.held(shard);
                    Stream.of(theirs.parts).flatMap(Arrays::stream).forEach(storages.get(0)::share);
                    return theirs;
                }));
    }

    public LayoutSpec spec() {
        return spec;
    }

    public ShardAssignment assignment() {
        return assignment;
    }

    /** How many shards of each copy are here. */
    public int places() {
        return assignment.count(member);
    }

    public int shardAt(int place) {
        return assignment.shard(member, place);
    }

    /** Does some work that reads shards. They stay readable until it ends, even if the layout is closed meanwhile. */
    public <T> T reading(Supplier<T> work) {
        Supplier<T> held = work;
        for (LayoutStorage storage : storages) {
            Supplier<T> inner = held;
            held = () -> storage.using(inner);
        }
        return held.get();
    }

    /** Its columns and indexes may be read only within {@link #reading}. */
    public KeyedShard shard(int table, int copy, int place) {
        return shards[table][copy][place];
    }

    /** The same by the shard's number, whether it is this member's own or a spare. */
    public KeyedShard numbered(int table, int copy, int shard) {
        return holds(shard) ? shards[table][copy][assignment.place(shard)] : held(shard).copies[table][copy];
    }

    /** As {@link #shards}, with the spares. */
    public Stream<KeyedShard> heldShards() {
        return Stream.concat(
                shards(),
                spares.values().stream()
                        .flatMap(spare -> Stream.of(spare.copies).flatMap(Arrays::stream)));
    }

    /** Those of every table, copy and place. */
    public Stream<KeyedShard> shards() {
        return Stream.of(shards).flatMap(Arrays::stream).flatMap(Arrays::stream);
    }

    public long bytes() {
        return shards().mapToLong(KeyedShard::bytes).sum();
    }

    /** By place. */
    public List<ShardDigest> digests() {
        return IntStream.range(0, places())
                .mapToObj(place -> {
                    long rows = Stream.of(shards)
                            .flatMap(Arrays::stream)
                            .mapToLong(copy -> copy[place].size())
                            .sum();
                    long checksum = Stream.of(parts)
                            .flatMap(Arrays::stream)
                            .mapToLong(copy -> copy[place].checksum())
                            .sum();
                    return new ShardDigest(shardAt(place), rows, checksum);
                })
                .toList();
    }

    /** Those of all members add up to a number that depends only on the table's shards. */
    public long checksum(int table) {
        return IntStream.range(0, places())
                .mapToLong(place -> Stream.of(parts[table])
                        .mapToLong(copy -> copy[place].checksum())
                        .reduce(shardAt(place), (before, next) -> WordHash.route(before + next)))
                .sum();
    }

    private Held held(int shard) {
        if (!holds(shard)) {
            return Objects.requireNonNull(spares.get(shard), () -> "Shard %d has no spare here".formatted(shard));
        }
        int place = assignment.place(shard);
        return new Held(
                Stream.of(shards)
                        .map(table -> Stream.of(table).map(copy -> copy[place]).toArray(KeyedShard[]::new))
                        .toArray(KeyedShard[][]::new),
                Stream.of(parts)
                        .map(table -> Stream.of(table).map(copy -> copy[place]).toArray(LayoutStorage[]::new))
                        .toArray(LayoutStorage[][]::new));
    }

    boolean holds(int shard) {
        return assignment.owner(shard) == member;
    }

    /**
     * Lets another layout keep one of this one's tables for as long as its own storage. Its shards are new objects over the
     * same arrays, so nothing that is remembered about a shard of this layout applies to them.
     */
    public CarriedTable carry(int table, LayoutStorage heir) {
        storages.get(0)
                .use(() -> Stream.of(parts[table]).flatMap(Arrays::stream).forEach(heir::share));
        var copies = Stream.of(shards[table])
                .map(copy -> Stream.of(copy).map(KeyedShard::anew).toArray(KeyedShard[]::new));
        return new CarriedTable(copies.toArray(KeyedShard[][]::new), parts[table]);
    }

    /** Lets a later generation keep a copy's part of one of this member's shards for as long as its own storage. */
    LayoutStorage shareWith(LayoutStorage heir, int table, int copy, int shard) {
        if (!holds(shard)) {
            throw new IllegalStateException("Shard %d is not here to be inherited".formatted(shard));
        }
        LayoutStorage part = parts[table][copy][assignment.place(shard)];
        storages.get(0).use(() -> heir.share(part));
        return part;
    }

    /** Evenly spaced rows of the table, in blocks. Those of all the members together are about so many, or fewer if they are wide. */
    public List<byte[]> sample(int table, int rows) {
        int[] columns = IntStream.range(0, spec.tables().get(table).columns()).toArray();
        var writer = new TileBlockWriter();
        return Stream.of(shards[table][0])
                .filter(shard -> shard.size() > 0)
                .map(shard -> {
                    int[] picks = reading(() -> picks(shard, columns, 1 + rows / spec.shards()));
                    int[] all = IntStream.range(0, picks.length).toArray();
                    var gathered = reading(() -> shard.gather(columns, picks, 0, picks.length));
                    return writer.write(0, gathered, columns, all, new long[all.length], 0, all.length);
                })
                .toList();
    }

    private int[] picks(KeyedShard shard, int[] columns, int most) {
        // The first row is its key's earliest, and among thousands of shards it would be half of the sample.
        int offset = shard.size() / most / 2;
        int[] picks = IntStream.of(RowSets.evenlySpaced(most, shard.size()))
                .map(row -> row + offset)
                .toArray();
        boolean fits = shard.stringBytes(columns, picks, 0, picks.length) <= SAMPLED_STRING_BYTES / spec.shards();
        return fits || picks.length == 1 ? picks : picks(shard, columns, picks.length / 2);
    }

    public TableSummary summary(int table) {
        var extremes = IntStream.range(0, spec.tables().get(table).columns())
                .mapToObj(column -> Stream.of(shards[table][0])
                        .map(shard -> shard.column(column).extremes())
                        .reduce(ColumnExtremes.NONE, ColumnExtremes::and));
        return new TableSummary(
                Stream.of(shards[table][0]).mapToLong(KeyedShard::size).sum(),
                extremes.toList(),
                Stream.of(shards[table][0]).map(KeyedShard::lags).reduce(OrderLags.NONE, OrderLags::and));
    }
}
