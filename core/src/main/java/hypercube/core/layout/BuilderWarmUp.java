package hypercube.core.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.tile.WordHash;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Builds a few shards of made-up rows on one thread, so that the JVM compiles the builder's loops before all cores enter them.
 * Loops that are still being profiled share their counters, and on many cores run dozens of times slower than compiled ones. See
 * journal/decisions/the-first-result.md.
 */
public final class BuilderWarmUp {
    private static final int ROUNDS = 12;
    private static final int ROWS = 50_000;
    private static final long HEAVY_KEY = 7;
    private static final LayoutSpec.Table TABLE = new LayoutSpec.Table(8, 2, 2);
    private static final LayoutSpec SPEC = new LayoutSpec(16, List.of(TABLE), new long[] {HEAVY_KEY});
    private static final AtomicBoolean HAS_BEGUN = new AtomicBoolean();

    private static final ShardPacker.Keys KEYS = new ShardPacker.Keys() {
        @Override
        public boolean reads(int copy, int column) {
            return copy == column;
        }

        @Override
        public long[] of(int copy, ColumnarRows rows) {
            return rows.words(copy);
        }
    };

    private final SplittableRandom random = new SplittableRandom(0);

    private BuilderWarmUp() {}

    /** Takes about a second the first time, and does nothing after that. */
    public static void runOnce() {
        if (!HAS_BEGUN.getAndSet(true)) {
            ColumnarRows rows = new BuilderWarmUp().rows();
            for (int round = 0; round < ROUNDS; round++) {
                KeyedShard first = build(0, dealer -> dealer.dealScanned(TABLE, rows, rows.words(0)));
                build(1, dealer -> dealer.dealTwins(first, 1));
            }
        }
    }

    /** One shard takes the parcels of all. */
    private static KeyedShard build(int copy, Consumer<ParcelDealer> deal) {
        List<Parcel> parcels = new ArrayList<>();
        deal.accept(new ParcelDealer(SPEC, 0, shard -> true, (parcel, shard) -> parcels.add(Parcel.open(parcel))));
        return new ShardPacker(SPEC, TABLE, copy, KEYS, parcels).pack(0);
    }

    /** With a column for each of the packed forms. */
    private ColumnarRows rows() {
        return new ColumnarRows(ROWS, new WordColumn[] {
            column(() -> random.nextLong(1 + random.nextLong(ROWS / 8)), null, 0),
            column(() -> WordHash.route(random.nextLong(ROWS / 8)), null, 0),
            column(() -> 1_000_000 * random.nextLong(1 << 24), null, 0),
            column(() -> random.nextLong(1 << 20), null, 0.1),
            column(() -> random.nextLong(12), "k", 0.1),
            column(() -> random.nextLong(200), "a longer name ", 0),
            column(() -> random.nextLong(ROWS / 4), "recurs ", 0.1),
            column(() -> ROWS * 1000L + random.nextLong(ROWS * 100L), "once ", 0)
        });
    }

    /** @param prefix makes strings of the values, unless it is null */
    private WordColumn column(LongSupplier values, String prefix, double nulls) {
        WordColumnBuilder builder = new WordColumnBuilder(ROWS);
        for (int row = 0; row < ROWS; row++) {
            if (random.nextDouble() < nulls) {
                builder.addNull();
            } else if (prefix == null) {
                builder.add(values.getAsLong());
            } else {
                byte[] text = prefix.concat(Long.toString(values.getAsLong())).getBytes(UTF_8);
                builder.add(text, 0, text.length);
            }
        }
        return builder.build();
    }
}
