package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.exchange.PriorityThreadPool;
import hypercube.core.layout.KeySelection;
import hypercube.core.layout.KeyedShard;
import hypercube.core.layout.LayoutBuilder;
import hypercube.core.layout.LayoutStorage;
import hypercube.core.layout.LocalLayout;
import hypercube.core.layout.LocalLayout.TableSummary;
import hypercube.core.layout.ScratchFolder;
import hypercube.core.layout.ShardAssignment;
import hypercube.core.layout.ShardHolders;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The members of one layout, in this process. Each split is scanned by any of them, and the last few tables are temporary. */
final class InMemoryMembers implements AutoCloseable {
    /** Only a guard against hanging, on a busy machine. */
    private static final int PATIENCE_SECONDS = 60;

    final InMemoryNetwork network;

    final BitSet inherited = new BitSet();
    final BitSet shipped = new BitSet();
    final ScratchFolder scratch;

    private final RandomLayout layout;
    private final List<String> names;
    private final InMemoryMembers earlier;
    private final int waves;
    private final ShardHolders holders;
    private final List<CoverStore> covers;
    private final ShardAssignment assignment;
    private final PriorityThreadPool pool = new PriorityThreadPool(3, Thread::new);
    private final List<LayoutStorage> storages = new ArrayList<>();
    private final List<LocalLayout> parts;

    /** By table and member. */
    private final List<List<LocalLayout>> temporary;

    private final List<SemiJoinReducer> reducers;
    private long reductions;
    private volatile Runnable beforeEachShard = () -> {};

    /** @param rows by atom, the numbers of the survivors, shard after shard and in the order in which they are read */
    record Reduced(ReductionResult result, List<List<Integer>> rows) {}

    /** A reduction that is under way. */
    record Running(long id, CompletableFuture<Reduced> outcome) {
        Reduced await() {
            return outcome.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
        }
    }

    InMemoryMembers(RandomLayout layout, int members, Random random) {
        this(
                layout,
                IntStream.range(0, members)
                        .mapToObj(member -> "first " + member)
                        .toList(),
                null,
                random);
    }

    /** @param earlier the generation before, whose members have their shards here if they have the same names, or null */
    InMemoryMembers(RandomLayout layout, List<String> names, InMemoryMembers earlier, Random random) {
        this(layout, names, earlier, random, 1);
    }

    InMemoryMembers(RandomLayout layout, List<String> names, InMemoryMembers earlier, Random random, int waves) {
        this.waves = waves;
        int members = names.size();
        this.layout = layout;
        this.names = names;
        this.earlier = earlier;
        int[] holders = stillThere(shard -> earlier.assignment.owner(shard));
        this.assignment = earlier == null
                ? new ShardAssignment(holders.length, members)
                : ShardAssignment.balanced(
                        holders, random.doubles(members, 1, 3).toArray());
        IntStream.range(0, holders.length)
                .filter(shard -> holders[shard] == assignment.owner(shard))
                .forEach(inherited::set);
        IntStream.range(0, holders.length)
                .filter(shard -> holders[shard] != ShardAssignment.NOBODY && !inherited.get(shard))
                .forEach(shipped::set);
        this.holders = ShardHolders.of(assignment, names, stillThere(shard -> earlier.holders.deputy(shard)));
        this.network = new InMemoryNetwork(members, random.nextLong());
        List<int[]> scanners = layout.tables().stream()
                .map(table -> random.ints(table.splits(), 0, members).toArray())
                .toList();
        // With one member it is all on the heap, and with more, less and less of it.
        this.scratch = new ScratchFolder(members == 1 ? Long.MAX_VALUE : 400 * layout.rows() / members / members);
        int lasting = earlier == null
                ? random.nextInt(1, layout.tables().size() + 1)
                : earlier.parts.get(0).spec().tables().size();
        this.parts = build(0, lasting, scanners);
        this.temporary = IntStream.range(lasting, layout.tables().size())
                .mapToObj(table -> build(table, table + 1, scanners))
                .toList();
        // Little enough that reductions have to wait for each other's memory.
        long workingBytes = 1 + random.nextInt(100) * layout.rows();
        this.covers = network.exchanges.stream()
                .map(exchange -> new CoverStore(this.holders, exchange))
                .toList();
        this.reductions = earlier == null ? 0 : earlier.reductions;
        this.reducers = IntStream.range(0, members)
                .mapToObj(member -> new SemiJoinReducer(
                        parts.get(member),
                        workingBytes,
                        network.exchanges.get(member),
                        pool,
                        (isCancelled, work) -> {
                            beforeEachShard.run();
                            work.run();
                        },
                        covers.get(member),
                        formerly(member).map(before -> earlier.reducers.get(before))))
                .toList();
    }

    /** Gives those that are whole. */
    long[] inheritCovers(long[] ids) {
        int[] owners = stillThere(shard -> earlier.assignment.owner(shard));
        int[] sources = stillThere(shard -> earlier.holders.deputy(shard));
        Arrays.setAll(sources, shard -> owners[shard] == ShardAssignment.NOBODY ? sources[shard] : owners[shard]);
        return onEach(member -> covers.get(member)
                        .inherit(Long.MIN_VALUE, formerly(member).map(earlier.covers::get), ids, sources, pool))
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join()
                .get(0);
    }

    List<LocalLayout.ShardDigest> digests() {
        return parts.stream()
                .flatMap(part -> part.digests().stream())
                .sorted(Comparator.comparingInt(LocalLayout.ShardDigest::shard))
                .toList();
    }

    KeyedShard shard(int shard) {
        return parts.get(assignment.owner(shard)).shard(0, 0, assignment.place(shard));
    }

    /** By shard, the member here that had some role for it in the generation before. */
    private int[] stillThere(IntUnaryOperator role) {
        return IntStream.range(0, layout.spec().shards())
                .map(shard -> earlier == null ? ShardAssignment.NOBODY : role.applyAsInt(shard))
                .map(member -> member == ShardAssignment.NOBODY ? member : names.indexOf(earlier.names.get(member)))
                .toArray();
    }

    private Optional<Integer> formerly(int member) {
        return Optional.ofNullable(earlier)
                .map(before -> before.names.indexOf(names.get(member)))
                .filter(before -> before >= 0);
    }

    List<TableSummary> summaries() {
        return IntStream.range(0, layout.tables().size())
                .mapToObj(table -> IntStream.range(0, parts.size())
                        .mapToObj(member -> temporaryOf(member).stream()
                                .reduce(parts.get(member), LocalLayout::and)
                                .summary(table))
                        .reduce(TableSummary::and)
                        .orElseThrow())
                .toList();
    }

    KeyedShard firstShard() {
        return parts.get(0).shard(0, 0, 0);
    }

    /** Gives every shard's deputy a copy, and returns their digests. */
    List<LocalLayout.ShardDigest> sendSpares() {
        var all = new BitSet();
        all.set(0, assignment.shards());
        var arrived = onEach(member -> {
                    var storage = new LayoutStorage(scratch);
                    LocalLayout own = parts.get(member);
                    var scans = new InMemoryScans(member, List.of(), List.of(), () -> {});
                    return new LayoutBuilder(
                                    -1000,
                                    own.spec(),
                                    holders.placing(all),
                                    network.exchanges.get(member),
                                    pool,
                                    storage,
                                    scans)
                            .build(Optional.of(own), new BitSet(), all)
                            .thenApply(spares -> {
                                IntStream.range(0, spares.places())
                                        .forEach(place -> own.keepSpare(spares.shardAt(place), spares));
                                storage.close();
                                return spares.digests();
                            });
                })
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
        return arrived.stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingInt(LocalLayout.ShardDigest::shard))
                .toList();
    }

    /** From now on, the members are advised anew before any shard's pass. */
    void advise(Supplier<BitSet> atDeputies) {
        beforeEachShard = () -> reducers.forEach(reducer -> reducer.advise(atDeputies.get()));
    }

    BitSet endedAtDeputies(long id) {
        return reducers.get(0).endedAtDeputies(id).orElseThrow();
    }

    /** Whether it reads no temporary table, which would keep its shards with their owners. */
    boolean canMove(ReductionPlan plan) {
        return plan.atoms().stream()
                .allMatch(atom -> atom.table() < parts.get(0).spec().tables().size());
    }

    Running reduce(ReductionPlan plan) {
        return reduce(plan, new ReductionPlacement(new BitSet(), true));
    }

    Running reduce(ReductionPlan plan, ReductionPlacement placement) {
        long id = ++reductions;
        boolean readsTemporary = placement.isFixed() && placement.atDeputies().isEmpty();
        return new Running(
                id,
                onEach(member -> reducers.get(member)
                                .reduce(id, plan, placement, readsTemporary ? temporaryOf(member) : List.of()))
                        .thenApply(results -> {
                            results.forEach(result -> assertEquals(results.get(0), result, "what two members report"));
                            var rows = IntStream.range(0, results.get(0).atoms().size())
                                    .mapToObj(atom -> survivors(id, atom, plan));
                            return new Reduced(results.get(0), rows.toList());
                        }));
    }

    @Override
    public void close() {
        network.close();
        pool.close();
        storages.forEach(LayoutStorage::close);
    }

    /** By member, a layout of the tables in this range. */
    private List<LocalLayout> build(int from, int to, List<int[]> scanners) {
        var spec = layout.spec().withTables(layout.spec().tables().subList(from, to));
        return onEach(member -> {
                    var scans = new InMemoryScans(
                            member, layout.tables().subList(from, to), scanners.subList(from, to), () -> {});
                    var storage = new LayoutStorage(scratch);
                    storages.add(storage);
                    return new LayoutBuilder(
                                    -1 - from, spec, assignment, network.exchanges.get(member), pool, storage, scans)
                            .inWaves(waves)
                            .build(
                                    formerly(member).map(before -> earlier.parts.get(before)),
                                    from == 0 ? inherited : new BitSet(),
                                    from == 0 ? shipped : new BitSet());
                })
                .orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS)
                .join();
    }

    private List<LocalLayout> temporaryOf(int member) {
        return temporary.stream().map(table -> table.get(member)).toList();
    }

    private List<Integer> survivors(long id, int atom, ReductionPlan plan) {
        TestTable table = layout.tables().get(plan.atoms().get(atom).table());
        int[] columns = IntStream.range(0, TestTable.COLUMNS).toArray();
        List<Integer> numbers = new ArrayList<>();
        ShardAssignment ended = holders.placing(endedAtDeputies(id));
        for (int shard = 0; shard < assignment.shards(); shard++) {
            reducers.get(ended.owner(shard))
                    .survivors(id, atom, shard, KeySelection.ALL, columns)
                    .forEachRemaining(chunk -> {
                        for (int row = 0; row < chunk.size(); row++) {
                            int number = (int) chunk.words(TestTable.ID)[row];
                            assertEquals(table.rows().get(number), TestTable.decode(chunk, row), "a survivor's values");
                            numbers.add(number);
                        }
                    });
        }
        return numbers;
    }

    private <T> CompletableFuture<List<T>> onEach(IntFunction<CompletableFuture<T>> start) {
        var started = IntStream.range(0, assignment.members()).mapToObj(start).toList();
        return CompletableFuture.allOf(started.toArray(CompletableFuture[]::new))
                .thenApply(all -> started.stream().map(CompletableFuture::join).toList());
    }
}
