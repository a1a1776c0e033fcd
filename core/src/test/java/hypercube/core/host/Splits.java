package hypercube.core.host;

import hypercube.core.query.JoinQuery;
import hypercube.core.route.TileRouting;
import hypercube.core.shuffle.TileTotals;
import hypercube.core.shuffle.TileWriter;
import hypercube.core.stats.AtomSketch;
import hypercube.core.stats.InputScanner;
import hypercube.core.stats.KeyFilter;
import hypercube.core.stats.StatisticsRequest;
import hypercube.core.tile.InputChunk;
import hypercube.core.tile.RowSets;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The side of a host that reads: a problem's tables, each cut into splits, for the statistics and the map stage. */
public final class Splits implements InputScanner {
    /** What the mappers wrote: for each segment, the bytes of each tile. */
    public record Mapped(TileTotals totals, List<byte[][]> segments) {}

    private record Restriction(int atom, int column, KeyFilter filter) {}

    private final Problem problem;
    private final JoinQuery query;
    private final int count;
    private final UnaryOperator<InputChunk> finish;
    private final Random random;
    private final List<Restriction> restrictions = new ArrayList<>();

    /**
     * @param count of each table
     * @param finish is applied to each chunk after the filters
     * @param random decides the order in which sketches arrive
     */
    public Splits(Problem problem, int count, UnaryOperator<InputChunk> finish, Random random) {
        this.problem = problem;
        this.query = problem.query();
        this.count = count;
        this.finish = finish;
        this.random = random;
    }

    @Override
    public List<Long> twins() {
        Map<List<Object>, Long> alike = new LinkedHashMap<>();
        for (int atom = 0; atom < query.size(); atom++) {
            alike.merge(List.of(query.atom(atom).source(), problem.filters().get(atom)), 1L << atom, Long::sum);
        }
        return List.copyOf(alike.values());
    }

    @Override
    public List<AtomSketch> run(List<StatisticsRequest> requests) {
        return requests.stream().map(this::sketch).toList();
    }

    @Override
    public void restrict(int atom, int column, KeyFilter filter) {
        restrictions.add(new Restriction(atom, column, filter));
    }

    @Override
    public long bytesReceived() {
        return 0;
    }

    /** Each split has a mapper of its own, and is read in the given order. */
    public Mapped map(TileRouting routing, int blockRows, UnaryOperator<List<Row>> order) {
        var mapped = new Mapped(new TileTotals(routing.tiles()), new ArrayList<>());
        for (int source :
                query.atoms().stream().map(atom -> atom.source()).distinct().toList()) {
            for (int split = 0; split < count; split++) {
                var writer = new TileWriter(
                        routing,
                        blockRows,
                        1 << 24,
                        () -> Path.of(
                                System.getProperty("java.io.tmpdir"),
                                UUID.randomUUID().toString()),
                        (tileBytes, blocks) -> mapped.segments.add(byTile(tileBytes, blocks)));
                writer.write(
                        source,
                        split,
                        chunks(source, order.apply(rows(source, split))).iterator());
                mapped.totals.add(writer.finish());
            }
        }
        return mapped;
    }

    private static byte[][] byTile(long[] tileBytes, List<byte[]> blocks) {
        var file = ByteBuffer.allocate(
                blocks.stream().mapToInt(block -> block.length).sum());
        blocks.forEach(file::put);
        file.flip();
        byte[][] tiles = new byte[tileBytes.length][];
        for (int tile = 0; tile < tiles.length; tile++) {
            file.get(tiles[tile] = new byte[(int) tileBytes[tile]]);
        }
        return tiles;
    }

    private AtomSketch sketch(StatisticsRequest request) {
        int source = query.atom(request.atom()).source();
        List<AtomSketch> sketches = new ArrayList<>();
        for (int split = 0; split < count; split++) {
            sketches.add(new AtomSketch(query, request));
            AtomSketch.SplitSketcher open = sketches.get(split)
                    .split(
                            query,
                            split,
                            count,
                            (chunk, column, row) -> "" + chunk.rows().words(column)[row]);
            chunks(source, rows(source, split)).forEach(open::add);
            open.close();
        }
        Collections.shuffle(sketches, random);
        return sketches.stream().reduce(AtomSketch::add).orElseThrow();
    }

    private List<Row> rows(int source, int split) {
        List<Row> table = problem.tables().get(source);
        return table.subList(
                (int) ((long) table.size() * split / count), (int) ((long) table.size() * (split + 1) / count));
    }

    private List<InputChunk> chunks(int source, List<Row> rows) {
        return Stream.of(rows.subList(0, rows.size() / 3), rows.subList(rows.size() / 3, rows.size()))
                .filter(some -> !some.isEmpty())
                .map(some -> chunk(source, some))
                .toList();
    }

    private InputChunk chunk(int source, List<Row> rows) {
        int[] readers = JoinQuery.members(query.readers(source));
        var packed = Row.pack(
                rows,
                IntStream.of(readers)
                        .boxed()
                        .flatMap(atom -> query.atom(atom).columns().stream())
                        .toList());
        long[][] live = new long[query.size()][];
        long[] stated = new long[query.size()];
        for (int atom : readers) {
            var filter = problem.filters().get(atom);
            // Twins share their bitmap, as they do in a real host.
            int twin = IntStream.of(readers)
                    .filter(other -> problem.filters().get(other) == filter)
                    .findFirst()
                    .orElseThrow();
            live[atom] = twin < atom
                    ? live[twin]
                    : RowSets.keep(RowSets.all(rows.size()), row -> filter.test(rows.get(row)));
            stated[atom] = RowSets.count(live[atom]);
        }
        InputChunk chunk = finish.apply(new InputChunk(packed, live, stated));
        for (Restriction by : restrictions) {
            if (query.atom(by.atom).source() == source) {
                chunk = chunk.narrowed(by.atom, by.filter.keep(chunk.rows().words(by.column), chunk.live(by.atom)));
            }
        }
        return chunk;
    }
}
