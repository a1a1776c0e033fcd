package hypercube.core.shuffle;

import hypercube.core.join.JoinOrder;
import hypercube.core.join.SlicePartitioner;
import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import hypercube.core.route.Cell;
import hypercube.core.route.GridRegion;
import hypercube.core.route.RoutingGroup;
import hypercube.core.route.TileRouting;
import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.TileBlockWriter;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.core.tile.WordHash;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One cell of the folded triangle, with rows distributed as in the reference tables. It has three
 * regions over three tiles of transfers, of which the first holds the merchant's, and perhaps three tiles of accounts.
 *
 * @param transfers in the whole table
 * @param share of each variable. It is 9 on 250 machines; with 1, each tile is as dense as the whole table
 * @param withCountries whether it joins the accounts too, and reads their countries and the first amount
 * @param sparse whether accounts have random numbers of 64 bits
 */
record FullSizeCell(long transfers, int share, boolean withCountries, boolean sparse) {
    static final int HOPS = 3;

    private static final int BLOCK_ROWS = 1600;
    private static final int CIRCLE = 63;
    private static final int MERCHANT = 1;
    private static final byte[] COUNTRIES = "USGBDEFRNLSGAECYPAKY".getBytes(StandardCharsets.US_ASCII);

    JoinQuery query() {
        List<Atom> atoms = new ArrayList<>();
        for (int hop = 0; hop < HOPS; hop++) {
            boolean listed = withCountries && hop == 0;
            var keys = List.of(new Atom.Key(hop, 0), new Atom.Key((hop + 1) % HOPS, 1));
            atoms.add(new Atom("t" + hop, 0, keys, listed ? List.of(0, 1, 2) : List.of(0, 1), listed));
        }
        for (int hop = 0; withCountries && hop < HOPS; hop++) {
            atoms.add(new Atom("a" + hop, 1, List.of(new Atom.Key(hop, 0)), List.of(0, 1), true));
        }
        return new JoinQuery(atoms, List.of("a", "b", "c"), List.of(), List.of());
    }

    JoinOrder order() {
        List<JoinOrder.Step> steps = new ArrayList<>(List.of(
                new JoinOrder.Scan(0, List.of(0, 1), null),
                new JoinOrder.Narrow(2, 0),
                new JoinOrder.Narrow(1, 1),
                new JoinOrder.Intersect(2, 0b110)));
        for (int hop = 0; withCountries && hop < HOPS; hop++) {
            steps.add(new JoinOrder.Narrow(HOPS + hop, hop));
            steps.add(new JoinOrder.Scan(HOPS + hop, List.of(), null));
        }
        return new JoinOrder(steps, new SlicePartitioner(true, new BitSet(), 1, false));
    }

    TileRouting routing() {
        int[] columns = withCountries ? new int[] {0, 1, 2} : new int[] {0, 1};
        return new TileRouting(
                List.of(
                        new RoutingGroup(0, 0b111, columns, List.of(), new int[0]),
                        new RoutingGroup(1, 0b111_000, new int[] {0, 1}, List.of(), new int[0])),
                withCountries ? 2 * HOPS : HOPS);
    }

    Cell cell() {
        int atoms = routing().tiles();
        return new Cell(IntStream.range(0, HOPS)
                .mapToObj(turn -> new GridRegion(
                        IntStream.range(0, atoms)
                                .map(atom -> atom / HOPS * HOPS + (atom + turn) % HOPS)
                                .toArray(),
                        IntStream.range(0, atoms).map(atom -> 1).toArray()))
                .toList());
    }

    long rows(int tile) {
        return tile < HOPS ? (long) (transfers / share / share * (0.98 + merchantRows(tile))) : accounts() / share;
    }

    Stream<byte[]> blocks(int tile) {
        RoutingGroup group = routing().groups().get(tile / HOPS);
        long[] masks = new long[BLOCK_ROWS];
        Arrays.fill(masks, group.atoms());
        int[] all = IntStream.range(0, BLOCK_ROWS).toArray();
        return IntStream.range(0, (int) ((rows(tile) - 1) / BLOCK_ROWS + 1)).mapToObj(block -> {
            long first = (long) block * BLOCK_ROWS;
            int size = (int) Math.min(BLOCK_ROWS, rows(tile) - first);
            var random = new SplittableRandom(first + tile);
            WordColumn[] columns =
                    tile < HOPS ? drawTransfers(tile, size, random) : drawAccounts(tile - HOPS, first, size, random);
            return new TileBlockWriter()
                    .write(tile, new ColumnarRows(size, columns), group.columns(), all, masks, 0, size);
        });
    }

    /** As a fraction of a mean tile. */
    private double merchantRows(int tile) {
        return (tile + 1) % HOPS == MERCHANT ? 0.02 * share : 0;
    }

    private WordColumn[] drawTransfers(int tile, int size, SplittableRandom random) {
        long[][] words = new long[3][size];
        for (int row = 0; row < size; row++) {
            double kind = random.nextDouble(-merchantRows(tile), 0.98);
            long payer = kind < 0.25 ? random.nextLong(accounts()) : popular(random);
            long payee = kind < 0
                    ? MERCHANT
                    : kind < 0.25 ? payer - payer % CIRCLE + random.nextInt(CIRCLE) : popular(random);
            boolean isPayout = tile == MERCHANT && random.nextLong(transfers) < 1000 * share;
            words[0][row] = number(isPayout ? MERCHANT : payer, tile);
            words[1][row] = number(payee, (tile + 1) % HOPS);
            words[2][row] = withCountries ? (long) (100 * Math.exp(11 * Math.pow(random.nextDouble(), 1.5))) : 0;
        }
        return Stream.of(words)
                .map(column -> new WordColumn(column, null, null))
                .toArray(WordColumn[]::new);
    }

    private WordColumn[] drawAccounts(int bucket, long first, int size, SplittableRandom random) {
        var numbers = new WordColumnBuilder(size);
        var countries = new WordColumnBuilder(size);
        for (int row = 0; row < size; row++) {
            numbers.add(number((first + row) * share, bucket));
            countries.add(COUNTRIES, 2 * (int) (10 * Math.pow(random.nextDouble(), 3)), 2);
        }
        return new WordColumn[] {numbers.build(), countries.build()};
    }

    private long accounts() {
        return transfers / 20;
    }

    private long popular(SplittableRandom random) {
        return (long) (share + (accounts() - share) * Math.pow(random.nextDouble(), 1.8));
    }

    /** Of the account in this bucket that is nearest to the given one. */
    private long number(long near, int bucket) {
        long index = near - near % share + bucket % share;
        return sparse ? WordHash.route(index) : 4_000_000_000_000_000L + index * 2_654_435_761L % 999_999_999_989L;
    }
}
