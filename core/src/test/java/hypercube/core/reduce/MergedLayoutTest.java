package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.LayoutBuilder;
import hypercube.core.layout.LayoutSpec;
import hypercube.core.layout.LayoutStorage;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.ScratchFolder;
import hypercube.core.layout.ShardAssignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Shards that are merged from version to version are those that a building from the files gives, in whichever splits. */
class MergedLayoutTest {
    private static final int HISTORIES = 60;
    private static final int VERSIONS = 5;

    private final PriorityThreadPool pool = new PriorityThreadPool(2, Thread::new);
    private Random random;
    private TestTable table;
    private LayoutSpec design;
    private ShardAssignment assignment;
    private ScratchFolder scratch;
    private volatile Runnable onKeys = () -> {};

    /** By name, the rows of every file that any version may have. */
    private List<List<List<Object>>> files;

    /** @param files by name, in their order */
    private record Built(List<Integer> files, List<LocalLayout> members, List<LayoutStorage> storages)
            implements AutoCloseable {
        List<LocalLayout.ShardDigest> digests() {
            return members.stream().flatMap(own -> own.digests().stream()).toList();
        }

        List<LocalLayout.TableSummary> summaries() {
            return members.stream().map(own -> own.summary(0)).toList();
        }

        long bytes() {
            return members.stream().mapToLong(LocalLayout::bytes).sum();
        }

        @Override
        public void close() {
            storages.forEach(LayoutStorage::close);
        }
    }

    @AfterEach
    void stop() {
        pool.close();
    }

    @Test
    void everyMergedShardIsARebuiltOneAndALostOneFitsBesideThem() {
        for (int seed = 0; seed < HISTORIES; seed++) {
            random = new Random(seed);
            RandomLayout drawn = RandomLayout.draw(random);
            use(drawn.tables().get(0), drawn.spec(), random.nextInt(1, 12), random.nextInt(1, 4));
            scratch = new ScratchFolder(seed % 4 == 0 ? 20L * table.rows().size() : Long.MAX_VALUE);
            Built merged = build(anyFiles());
            for (int version = 1; version < VERSIONS; version++) {
                merged = merge(merged, anyFiles());
                try (Built rebuilt = build(merged.files)) {
                    assertEquals(rebuilt.digests(), merged.digests(), "seed " + seed);
                    assertEquals(rebuilt.summaries(), merged.summaries(), "seed " + seed);
                    assertTrue(merged.bytes() <= 1.1 * rebuilt.bytes(), "seed " + seed);
                }
            }
            try (Built last = merged;
                    Built mended = mend(last)) {
                assertEquals(last.digests(), mended.digests(), "seed " + seed);
            }
        }
    }

    @Test
    void aDigestTellsWhenOneValueDiffers() {
        useManyRows(400);
        scratch = new ScratchFolder(Long.MAX_VALUE);
        var expected = build(List.of(0, 1)).digests();
        for (int column : List.of(TestTable.ID, TestTable.TIME, TestTable.MEMO)) {
            List<Object> row = files.get(1).get(0);
            Object value = row.get(column);
            for (Object other : new Object[] {null, value instanceof Long number ? (Object) (number + 1) : "other"}) {
                row.set(column, other);
                assertNotEquals(expected, build(List.of(0, 1)).digests());
            }
            row.set(column, value);
        }
        assertEquals(expected, build(List.of(0, 1)).digests());
    }

    @Test
    @Timeout(120)
    void aLayoutThatNearlyFillsTheHeapIsMergedThereOnceTheEarlierOneIsClosed() throws InterruptedException {
        useManyRows(40_000);
        List<Integer> before = IntStream.range(0, files.size() - 1).boxed().toList();
        scratch = new ScratchFolder(Long.MAX_VALUE);
        Built earlier = build(before);
        long spare = earlier.bytes() / 4;
        assertTrue(scratch.tryReserve(scratch.spareBytes() - spare));

        Built merged = merge(earlier, IntStream.range(1, files.size()).boxed().toList());
        assertFalse(merged.storages.stream().anyMatch(LayoutStorage::hasFiles));
        merged.close();
        // The last thread that has built a shard may still be leaving its storage.
        while (scratch.spareBytes() != spare + earlier.bytes()) {
            Thread.sleep(1);
        }
    }

    @Test
    @Timeout(120)
    void aMergeThatIsStoppedHalfWayLeavesTheEarlierShardsAndNothingElse() throws InterruptedException {
        useManyRows(4000);
        scratch = new ScratchFolder(0);
        List<Integer> before = IntStream.range(0, files.size() - 1).boxed().toList();
        Built earlier = build(before);
        var earlierFiles = Set.copyOf(scratch.files());
        List<Integer> version = IntStream.range(1, files.size()).boxed().toList();
        List<LayoutStorage> storages = newStorages();
        var builders = new CopyOnWriteArrayList<LayoutBuilder>();
        var keyed = new AtomicInteger();
        // Keys are asked for once for each of the 6 splits at most, and then twice for each of the first copy's 16
        // shards.
        onKeys = () -> {
            if (keyed.incrementAndGet() == 24) {
                builders.forEach(builder -> builder.stop(new IllegalStateException("struck")));
            }
        };
        var failure = assertThrows(
                CompletionException.class,
                () -> run(version, List.of(files.size() - 1), storages, (member, builder) -> {
                    builders.add(builder);
                    builder.merge(
                            0, earlier.members.get(member).carry(0, storages.get(member)), numbersIn(version, before));
                    return builder.build();
                }));
        assertEquals("struck", failure.getCause().getMessage());
        assertNotEquals(earlierFiles, Set.copyOf(scratch.files()), "some shards had been merged");
        storages.forEach(LayoutStorage::close);
        while (!earlierFiles.equals(Set.copyOf(scratch.files()))) {
            Thread.sleep(1);
        }
        assertEquals(build(version).digests(), merge(earlier, version).digests());
    }

    private static int[] numbersIn(List<Integer> version, List<Integer> earlier) {
        return earlier.stream().mapToInt(version::indexOf).toArray();
    }

    private void useManyRows(int count) {
        random = new Random(1);
        var rows = IntStream.range(0, count)
                .<List<Object>>mapToObj(id -> new ArrayList<>(List.<Object>of(
                        (long) id, id % 97L, random.nextLong(count), 0L, random.nextLong(1000), 0.5, "memo " + id % 9)))
                .toList();
        use(new TestTable(rows, 2, TestTable.TIME, 3, 4096), new LayoutSpec(16, List.of(), new long[] {7}), 40, 2);
    }

    private void use(TestTable rows, LayoutSpec spec, int fileCount, int members) {
        table = rows;
        design = spec;
        assignment = new ShardAssignment(spec.shards(), Math.min(members, spec.shards()));
        int size = rows.rows().size();
        files = IntStream.range(0, fileCount)
                .mapToObj(file -> rows.rows().subList(file * size / fileCount, (file + 1) * size / fileCount))
                .toList();
    }

    private List<Integer> anyFiles() {
        double part = RandomLayout.pick(random, 0.0, 0.5, 0.8, 0.8, 1.0);
        return IntStream.range(0, files.size())
                .filter(file -> random.nextDouble() < part)
                .boxed()
                .toList();
    }

    private Built build(List<Integer> version) {
        return run(version, version, (member, builder) -> builder.build());
    }

    /** It closes the earlier layout before any shard is merged. */
    private Built merge(Built earlier, List<Integer> version) {
        int[] numbers = numbersIn(version, earlier.files);
        var added = version.stream().filter(file -> !earlier.files.contains(file));
        List<LayoutStorage> storages = newStorages();
        var carried = IntStream.range(0, storages.size())
                .mapToObj(member -> earlier.members.get(member).carry(0, storages.get(member)))
                .toList();
        earlier.close();
        return run(version, added.toList(), storages, (member, builder) -> {
            builder.merge(0, carried.get(member), numbers);
            return builder.build();
        });
    }

    private Built mend(Built earlier) {
        var kept = new BitSet();
        IntStream.range(0, design.shards()).filter(any -> random.nextBoolean()).forEach(kept::set);
        return run(
                earlier.files,
                earlier.files,
                (member, builder) -> builder.build(Optional.of(earlier.members.get(member)), kept, new BitSet()));
    }

    private interface Start extends BiFunction<Integer, LayoutBuilder, CompletableFuture<LocalLayout>> {}

    private Built run(List<Integer> version, List<Integer> scanned, Start start) {
        return run(version, scanned, newStorages(), start);
    }

    private Built run(List<Integer> version, List<Integer> scanned, List<LayoutStorage> storages, Start start) {
        long[] seeds = version.stream().mapToLong(name -> 1_000_003L * name).toArray();
        var spec = design.withTables(
                List.of(new LayoutSpec.Table(TestTable.COLUMNS, table.copies(), table.orderColumn(), seeds)));
        var rows = scanned.stream()
                .flatMap(name -> IntStream.range(0, files.get(name).size())
                        .mapToObj(row -> Stream.concat(
                                        files.get(name).get(row).stream(),
                                        Stream.of((long) version.indexOf(name), (long) row))
                                .toList()))
                .toList();
        var scan = new TestTable(rows, table.copies(), table.orderColumn(), random.nextInt(1, 7), table.chunkRows());
        try (var network = new InMemoryNetwork(assignment.members(), random.nextLong())) {
            var started = IntStream.range(0, assignment.members())
                    .mapToObj(member -> start.apply(
                            member,
                            new LayoutBuilder(
                                    -1,
                                    spec,
                                    assignment,
                                    network.exchanges.get(member),
                                    pool,
                                    storages.get(member),
                                    new InMemoryScans(
                                            member,
                                            List.of(scan),
                                            List.of(IntStream.range(0, scan.splits())
                                                    .map(split -> split % assignment.members())
                                                    .toArray()),
                                            onKeys))))
                    .toList();
            var members = started.stream()
                    .map(one -> one.orTimeout(60, TimeUnit.SECONDS).join());
            return new Built(version, members.toList(), storages);
        }
    }

    private List<LayoutStorage> newStorages() {
        return Stream.generate(() -> new LayoutStorage(scratch))
                .limit(assignment.members())
                .toList();
    }
}
