package hypercube.core.reduce;

import static hypercube.core.reduce.RandomLayout.pick;

import hypercube.core.layout.KeySeek;
import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import hypercube.core.reduce.ReductionPlan.Limits;
import hypercube.core.reduce.ReductionPlan.Lookup;
import hypercube.core.reduce.ReductionPlan.Relation;
import hypercube.core.tile.RangeFilter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws joins over a layout. An atom is an edge, whose first two copies each hold one variable. */
record RandomPlans(Random random, RandomLayout layout) {
    /** Reduces to the end, with masks and lookups, whatever that costs. */
    static final Limits EAGER = new Limits(0, 0, Long.MAX_VALUE, false);

    /** What the engine allows for rounding, which matters only for values that a double cannot hold. */
    private static final double SLACK = 1e-15;

    /** Brute force may have to try this many tuples for a row. */
    private static final double MOST_TUPLES = 1e6;

    private enum Shape {
        RING,
        CHAIN,
        STAR,
        DIAMOND,
        RANDOM
    }

    ReductionPlan draw() {
        int most = Math.max(2, (int) (1 + Math.log(MOST_TUPLES) / Math.log(layout.fanOut())));
        int edges = Math.min(most, random.nextInt(2, 7));
        var shape = random.nextInt(3) == 0 ? Shape.RING : pick(random, Shape.values());
        List<Integer> tables = new ArrayList<>();
        Map<Integer, List<AtomCopy>> variables = new LinkedHashMap<>();
        for (int atom = 0; atom < edges; atom++) {
            int[] ends = ends(shape, atom, edges);
            tables.add(random.nextInt(4) > 0 ? 0 : anyTable());
            int copies = copies(tables.get(atom));
            int turn = random.nextInt(5) == 0 ? random.nextInt(copies) : 0;
            for (int end = 0; end < Math.min(copies, ends[0] == ends[1] ? 1 : 2); end++) {
                variables
                        .computeIfAbsent(ends[end], any -> new ArrayList<>())
                        .add(new AtomCopy(atom, (end + turn) % copies));
            }
        }
        var links = new ArrayList<>(variables.values());
        while (tables.size() < most && random.nextInt(3) == 0) {
            AtomCopy sideTable = addAtom(tables);
            if (random.nextBoolean()) {
                links.get(random.nextInt(links.size())).add(sideTable);
            } else {
                links.add(new ArrayList<>(List.of(anyCopy(tables, random.nextInt(edges)), sideTable)));
            }
        }
        links.removeIf(link -> link.size() < 2);
        if (links.isEmpty() || sharesACopy(links)) return draw();
        List<Lookup> lookups = new ArrayList<>();
        for (int joined = tables.size(); random.nextInt(4) == 0; ) {
            lookups.add(new Lookup(List.of(anyCopy(tables, random.nextInt(joined))), addAtom(tables)));
        }
        var bounds = bounds(links);
        var atoms = IntStream.range(0, tables.size()).mapToObj(atom -> relation(atom, tables.get(atom), bounds));
        return new ReductionPlan(
                atoms.toList(),
                links.stream().map(ReductionPlan.Link::of).toList(),
                lookups,
                bounds,
                null,
                limits(false));
    }

    /** The same atoms and links without the lookups, and without some of its filters and bounds. */
    ReductionPlan covering(ReductionPlan plan) {
        var atoms = plan.atoms().stream()
                .map(atom -> new Relation(
                        atom.table(),
                        atom.tableRows(),
                        atom.ranges().stream()
                                .map(range -> random.nextBoolean() ? range : RangeFilter.notNull(range.column()))
                                .toList(),
                        some(atom.predicates()),
                        Relation.ANY_COPY));
        return new ReductionPlan(atoms.toList(), plan.links(), List.of(), some(plan.bounds()), null, limits(true));
    }

    /** Half of the atoms get a seek. Some first get a filter on its key, and the seek also has a key that no row has. */
    ReductionPlan withSeeks(ReductionPlan plan) {
        var atoms = plan.atoms().stream().map(atom -> random.nextBoolean() ? atom : withSeek(atom));
        return new ReductionPlan(
                atoms.toList(), plan.links(), plan.lookups(), plan.bounds(), plan.quorums(), null, plan.limits());
    }

    private Relation withSeek(Relation atom) {
        TestTable table = layout.tables().get(atom.table());
        int copy = random.nextInt(table.copies());
        var keys = IntStream.range(0, table.rows().size())
                .mapToObj(row -> table.key(row, copy))
                .toList();
        var ranges = new ArrayList<>(atom.ranges());
        var words = new ArrayList<>(keys.stream().map(TestTable::keyWord).toList());
        if (!keys.isEmpty() && keys.get(random.nextInt(keys.size())) instanceof Long least && random.nextInt(3) == 0) {
            long greatest = pick(random, least, Long.MAX_VALUE);
            ranges.add(new RangeFilter(TestTable.FIRST_KEY + copy, least, greatest));
            words.removeIf(word -> word < least || word > greatest);
        }
        words.add(random.nextLong());
        return new Relation(
                atom.table(), atom.tableRows(), ranges, atom.predicates(), atom.readCopy(), new KeySeek(copy, words));
    }

    /** The same join with other constants, and perhaps without some of its predicates. */
    ReductionPlan relative(ReductionPlan plan) {
        var atoms = plan.atoms().stream()
                .map(atom -> new Relation(
                        atom.table(),
                        atom.tableRows(),
                        atom.ranges().stream()
                                .map(range -> new RangeFilter(range.column(), moved(range.low()), moved(range.high())))
                                .toList(),
                        random.nextBoolean() ? atom.predicates() : some(atom.predicates()),
                        atom.readCopy()));
        var bounds = plan.bounds().stream()
                .map(bound -> new InequalityBound(
                        bound.low(),
                        bound.high(),
                        bound.low().column() == TestTable.TIME ? 1 : pick(random, bound.factor(), bound.factor(), 1.5),
                        bound.offset() + random.nextInt(-3, 4),
                        SLACK));
        return new ReductionPlan(atoms.toList(), plan.links(), plan.lookups(), bounds.toList(), null, limits(false));
    }

    /** The same plan, in which some of the ends that meet must also agree in their memos, their times or both. */
    ReductionPlan withFurtherKeys(ReductionPlan plan) {
        var bounds = new ArrayList<>(plan.bounds());
        var meetings = Stream.concat(
                plan.links().stream().map(ReductionPlan.Link::ends),
                plan.lookups().stream().map(lookup -> List.of(lookup.sources(), List.of(lookup.target()))));
        for (var ends : meetings.filter(any -> random.nextInt(3) == 0).limit(2).toList()) {
            int kind = random.nextInt(8);
            List<Integer> words = kind < 2 ? List.of(TestTable.TIME) : List.of();
            List<Integer> strings = kind > 0 ? List.of(TestTable.MEMO) : List.of();
            Function<AtomCopy, Measure> digest =
                    rows -> new Measure("", rows.atom(), new Formula.Digest(words, strings, rows.copy()), false);
            for (AtomCopy one : ends.get(0)) {
                for (AtomCopy other : ends.get(1)) {
                    if (one.atom() == other.atom()) continue;
                    bounds.add(new InequalityBound(digest.apply(one), digest.apply(other), 1, 0, 0));
                    bounds.add(new InequalityBound(digest.apply(other), digest.apply(one), 1, 0, 0));
                }
            }
        }
        return new ReductionPlan(plan.atoms(), plan.links(), plan.lookups(), bounds, null, plan.limits());
    }

    private long moved(long limit) {
        return limit > Long.MIN_VALUE + 3 && limit < Long.MAX_VALUE - 3 ? limit + random.nextInt(-3, 4) : limit;
    }

    private int[] ends(Shape shape, int atom, int atoms) {
        return switch (shape) {
            case RING -> new int[] {atom, (atom + 1) % atoms};
            case CHAIN -> new int[] {atom, atom + 1};
            case STAR -> random.nextInt(3) > 0 ? new int[] {0, atom + 1} : new int[] {atom + 1, 0};
            case DIAMOND -> atom % 2 == 0 ? new int[] {0, 2 + atom / 2} : new int[] {2 + atom / 2, 1};
            case RANDOM -> new int[] {random.nextInt(4), random.nextInt(4)};
        };
    }

    /** A column holds one variable, so two links never have the same copy of an atom. */
    private static boolean sharesACopy(List<List<AtomCopy>> links) {
        var ends = links.stream().flatMap(List::stream).toList();
        return ends.stream().distinct().count() < ends.size();
    }

    AtomCopy addAtom(List<Integer> tables) {
        tables.add(anyTable());
        return anyCopy(tables, tables.size() - 1);
    }

    AtomCopy anyCopy(List<Integer> tables, int atom) {
        return new AtomCopy(atom, random.nextInt(copies(tables.get(atom))));
    }

    int anyTable() {
        return random.nextInt(layout.tables().size());
    }

    int copies(int table) {
        return layout.tables().get(table).copies();
    }

    List<InequalityBound> bounds(List<List<AtomCopy>> links) {
        double often = pick(random, 0.0, 0.3, 0.6);
        List<InequalityBound> bounds = new ArrayList<>();
        for (List<AtomCopy> link : links) {
            for (int end = 1; end < link.size(); end++) {
                while (random.nextDouble() < often) {
                    int one = link.get(random.nextInt(end)).atom();
                    int other = link.get(end).atom();
                    int column = pick(random, TestTable.TIME, TestTable.TIME, TestTable.AMOUNT, TestTable.ID);
                    int otherColumn = random.nextInt(10) == 0 ? TestTable.AMOUNT : column;
                    Measure low = measure(one, column);
                    Measure high = measure(other, otherColumn);
                    double factor = column == TestTable.TIME ? 1 : pick(random, 1.0, 0.5, 2.0);
                    int sides = random.nextInt(4);
                    if (sides != 0) bounds.add(new InequalityBound(low, high, factor, random.nextInt(-2, 8), SLACK));
                    if (sides != 1) bounds.add(new InequalityBound(high, low, factor, random.nextInt(20), SLACK));
                }
            }
        }
        return bounds;
    }

    private static Measure measure(int atom, int column) {
        return new Measure("", atom, column, column == TestTable.AMOUNT, false);
    }

    /** A key that may be null is joined null-safely. */
    Relation relation(int atom, int table, List<InequalityBound> bounds) {
        List<RangeFilter> ranges = new ArrayList<>();
        var rows = layout.tables().get(table).rows();
        for (int column = TestTable.FIRST_KEY; column <= TestTable.AMOUNT; column++) {
            Measure measure = measure(atom, column);
            if (random.nextInt(3) == 0
                    || bounds.stream()
                            .anyMatch(
                                    bound -> List.of(bound.low(), bound.high()).contains(measure))) {
                ranges.add(RangeFilter.notNull(column));
            }
        }
        while (!rows.isEmpty() && random.nextInt(5) == 0) {
            int column = pick(random, TestTable.ID, TestTable.TIME);
            long one = rows.get(random.nextInt(rows.size())).get(column) instanceof Long word ? word : 0;
            long other = rows.get(random.nextInt(rows.size())).get(column) instanceof Long word ? word : 0;
            ranges.add(pick(
                    random,
                    new RangeFilter(column, Long.MIN_VALUE, one),
                    new RangeFilter(column, one, Long.MAX_VALUE),
                    new RangeFilter(column, Math.min(one, other), Math.max(one, other)),
                    new RangeFilter(column, one, other)));
        }
        List<RowPredicate> predicates = new ArrayList<>();
        while (random.nextInt(5) == 0) predicates.add(new MemoLength(table, random.nextInt(2, 6)));
        return new Relation(table, rows.size(), ranges, predicates, Relation.ANY_COPY);
    }

    Limits limits(boolean coversOthers) {
        long rows = layout.rows();
        return random.nextInt(3) > 0
                ? new Limits(0, 0, Long.MAX_VALUE, coversOthers)
                : new Limits(random.nextLong(rows), random.nextLong(rows), random.nextLong(4 * rows), coversOthers);
    }

    private <T> List<T> some(List<T> items) {
        return items.stream().filter(item -> random.nextBoolean()).toList();
    }
}
