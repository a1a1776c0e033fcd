package hypercube.core.reduce;

import static hypercube.core.reduce.RandomLayout.pick;

import hypercube.core.query.InequalityBound;
import hypercube.core.reduce.ReductionPlan.Link;
import hypercube.core.reduce.ReductionPlan.Lookup;
import hypercube.core.reduce.ReductionPlan.Relation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws one plan of several joins, whose hops are unions and have side tables, and between which lookups lead. */
final class LayeredPlans {
    /** Unions multiply the tuples that brute force tries, so they are left out where a key has more rows than this. */
    private static final int MOST_FAN_OUT = 30;

    private static final int MANY_ROWS = 1000;

    private final RandomPlans joins;
    private final Random random;
    private final boolean isSparse;
    private final List<Integer> tables = new ArrayList<>();
    private final List<List<List<AtomCopy>>> links = new ArrayList<>();
    private final List<Lookup> lookups = new ArrayList<>();

    private LayeredPlans(RandomPlans joins) {
        this.joins = joins;
        this.random = joins.random();
        this.isSparse = joins.layout().fanOut() <= MOST_FAN_OUT;
    }

    static ReductionPlan draw(RandomPlans joins) {
        return new LayeredPlans(joins).draw();
    }

    private ReductionPlan draw() {
        int mostLayers = joins.layout().rows() > MANY_ROWS ? 2 : 4;
        for (int layers = random.nextInt(1, mostLayers + 1); layers > 0; layers--) {
            int first = tables.size();
            int firstLink = links.size();
            if (random.nextInt(first == 0 ? 10 : 2) == 0) {
                joins.addAtom(tables);
            } else {
                addJoin();
            }
            for (int changes = isSparse ? random.nextInt(5) : 0; changes > 0; changes--) {
                int atom = random.nextInt(first, tables.size());
                pick(random, (Runnable) () -> addBranch(atom), () -> addBranch(atom), () -> addSideTable(atom), () -> {
                            if (links.size() > firstLink) addJoinedBranch(random.nextInt(firstLink, links.size()));
                        })
                        .run();
            }
            for (int count = first == 0 ? 0 : pick(random, 0, 1, 1, 1, 2, 3); count > 0; count--) {
                var sources = random.ints(pick(random, 1, 1, 2, 3), 0, first)
                        .distinct()
                        .mapToObj(atom -> joins.anyCopy(tables, atom));
                lookups.add(new Lookup(sources.toList(), joins.anyCopy(tables, random.nextInt(first, tables.size()))));
            }
        }
        return shuffled();
    }

    private void addJoin() {
        ReductionPlan join = joins.draw();
        int first = tables.size();
        join.atoms().stream()
                .limit(join.atoms().size() - join.lookups().size())
                .forEach(atom -> tables.add(atom.table()));
        for (Link link : join.links()) {
            links.add(link.atoms().stream()
                    .map(rows -> alone(new AtomCopy(first + rows.atom(), rows.copy())))
                    .toList());
        }
    }

    /** The new branch takes part in most of the atom's links. The others are then inside the atom's own branch. */
    private void addBranch(int atom) {
        int branch = tables.size();
        tables.add(random.nextBoolean() ? tables.get(atom) : joins.anyTable());
        links.stream().filter(link -> random.nextInt(6) > 0).forEach(link -> addAlternative(link, atom, branch));
    }

    /** Makes a union of the join at this link with another such join. */
    private void addJoinedBranch(int inner) {
        List<List<AtomCopy>> twin = new ArrayList<>();
        for (List<AtomCopy> end : links.get(inner)) {
            int atom = end.get(0).atom();
            int branch = tables.size();
            tables.add(tables.get(atom));
            twin.add(alone(new AtomCopy(branch, end.get(0).copy())));
            IntStream.range(0, links.size())
                    .filter(link -> link != inner)
                    .forEach(link -> addAlternative(links.get(link), atom, branch));
        }
        links.add(twin);
    }

    private void addAlternative(List<List<AtomCopy>> link, int atom, int branch) {
        for (List<AtomCopy> end : link) {
            end.stream()
                    .filter(rows -> rows.atom() == atom)
                    .findFirst()
                    .ifPresent(rows -> end.add(new AtomCopy(branch, rows.copy() % joins.copies(tables.get(branch)))));
        }
    }

    private void addSideTable(int atom) {
        links.add(List.of(alone(joins.anyCopy(tables, atom)), alone(joins.addAtom(tables))));
    }

    /** Numbers the atoms at random, and draws their filters and bounds. */
    private ReductionPlan shuffled() {
        List<Integer> numbers =
                new ArrayList<>(IntStream.range(0, tables.size()).boxed().toList());
        Collections.shuffle(numbers, random);
        UnaryOperator<AtomCopy> renumber = rows -> new AtomCopy(numbers.get(rows.atom()), rows.copy());
        var ownLinks = links.stream()
                .map(ends -> new Link(ends.stream()
                        .map(end -> end.stream().map(renumber).toList())
                        .toList()))
                .toList();
        var ownLookups = lookups.stream()
                .map(lookup ->
                        new Lookup(lookup.sources().stream().map(renumber).toList(), renumber.apply(lookup.target())))
                .toList();
        var meetings = Stream.concat(
                ownLinks.stream().map(Link::ends),
                ownLookups.stream().map(lookup -> List.of(lookup.sources(), List.of(lookup.target()))));
        List<InequalityBound> bounds =
                joins.bounds(meetings.flatMap(LayeredPlans::neighbours).toList());
        var atoms = IntStream.range(0, tables.size()).mapToObj(atom -> {
            Relation own = joins.relation(atom, tables.get(numbers.indexOf(atom)), bounds);
            int readCopy = pick(
                    random,
                    Relation.ANY_COPY,
                    Relation.ANY_COPY,
                    Relation.NEVER_READ,
                    random.nextInt(joins.copies(own.table())));
            return new Relation(own.table(), own.tableRows(), own.ranges(), own.predicates(), readCopy);
        });
        return new ReductionPlan(atoms.toList(), ownLinks, ownLookups, bounds, null, joins.limits(false));
    }

    /** Each pair of atoms from two ends that follow each other. */
    private static Stream<List<AtomCopy>> neighbours(List<List<AtomCopy>> ends) {
        return IntStream.range(1, ends.size())
                .boxed()
                .flatMap(end -> ends.get(end - 1).stream()
                        .flatMap(one -> ends.get(end).stream().map(other -> List.of(one, other))));
    }

    private static List<AtomCopy> alone(AtomCopy rows) {
        return new ArrayList<>(List.of(rows));
    }
}
