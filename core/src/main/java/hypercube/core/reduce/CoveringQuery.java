package hypercube.core.reduce;

import hypercube.core.layout.LocalLayout.TableSummary;
import hypercube.core.query.Formula;
import hypercube.core.query.InequalityBound;
import hypercube.core.query.Measure;
import hypercube.core.reduce.ReductionPlan.Relation;
import hypercube.core.tile.RangeFilter;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A reduction that similar queries can all start from, since each of them implies every one of its links, filters and
 * bounds. They share only that filter: no tuple, no error and no right of access.
 *
 * <p>A query's <i>core</i> is its atoms over its largest table, and their fellow branches in unions, without
 * those that lookups lead to. Queries are similar if their cores have the same links,
 * and limit the same columns from the same sides. The covering query takes the loosest of each limit.
 */
public final class CoveringQuery {
    /** Equal for similar queries. */
    record Form(
            List<Integer> tables,
            List<ReductionPlan.Link> links,
            Set<List<Integer>> limits,
            Set<List<Integer>> bounds) {}

    private final ReductionPlan plan;
    private final Form form;
    private final int members;
    private final List<TableSummary> tables;

    CoveringQuery(List<ReductionPlan> cores, ReductionPlan.Limits limits, List<TableSummary> tables) {
        this.tables = tables;
        this.members = cores.size();
        ReductionPlan first = cores.get(0);
        this.form = formOf(first);
        var atoms = IntStream.range(0, first.atoms().size())
                .mapToObj(atom -> cores.stream()
                        .map(core -> core.atoms().get(atom))
                        .reduce(CoveringQuery::loosest)
                        .orElseThrow());
        var bounds = first.bounds().stream()
                .map(CoveringQuery::columnsOf)
                .distinct()
                .flatMap(columns -> loosest(cores, columns).stream());
        this.plan = new ReductionPlan(atoms.toList(), first.links(), List.of(), bounds.toList(), null, limits);
    }

    public ReductionPlan plan() {
        return plan;
    }

    public int members() {
        return members;
    }

    /** For each of the query's atoms, this one's that stands for it or -1. Empty unless the query implies this one. */
    public Optional<int[]> atomsFor(ReductionPlan query) {
        return isImpliedBy(coreOf(query)) ? Optional.of(coreAtoms(query)) : Optional.empty();
    }

    /** The core must have the same atoms and links. It may have more filters and bounds than any member has. */
    boolean isImpliedBy(ReductionPlan core) {
        return core.links().equals(form.links())
                && core.atoms().stream().map(Relation::table).toList().equals(form.tables())
                && IntStream.range(0, core.atoms().size())
                        .allMatch(atom ->
                                implies(core.atoms().get(atom), plan.atoms().get(atom)))
                && plan.bounds().stream()
                        .allMatch(loose -> core.bounds().stream().anyMatch(own -> implies(own, loose)));
    }

    boolean limitsAnything() {
        return !form.limits().isEmpty() || !plan.bounds().isEmpty();
    }

    /** For each atom, its number in the core or -1. */
    private static int[] coreAtoms(ReductionPlan plan) {
        int[] leading = plan.leadingAtoms().toArray();
        int largest = IntStream.of(leading)
                .mapToObj(plan.atoms()::get)
                .max(Comparator.comparingLong(Relation::tableRows))
                .orElseThrow()
                .table();
        int[] hops = Component.connect(
                plan.atoms().size(),
                plan.links().stream().flatMap(link -> link.ends().stream()).toList());
        Set<Integer> coreHops = IntStream.of(leading)
                .filter(atom -> plan.atoms().get(atom).table() == largest)
                .mapToObj(atom -> hops[atom])
                .collect(Collectors.toSet());
        int[] numbers = new int[hops.length];
        for (int atom = 0, count = 0; atom < numbers.length; atom++) {
            numbers[atom] = coreHops.contains(hops[atom]) ? count++ : -1;
        }
        return numbers;
    }

    static ReductionPlan coreOf(ReductionPlan plan) {
        int[] numbers = coreAtoms(plan);
        var atoms = IntStream.range(0, numbers.length)
                .filter(atom -> numbers[atom] >= 0)
                .mapToObj(plan.atoms()::get)
                .map(atom -> new Relation(
                        atom.table(), atom.tableRows(), atom.ranges(), atom.predicates(), Relation.ANY_COPY));
        var links = plan.links().stream()
                .map(link -> link.ends().stream()
                        .filter(end -> end.stream().allMatch(rows -> numbers[rows.atom()] >= 0))
                        .map(end -> end.stream()
                                .map(rows -> new AtomCopy(numbers[rows.atom()], rows.copy()))
                                .toList())
                        .toList())
                .filter(ends -> ends.size() > 1)
                .sorted(Comparator.comparing(List::toString))
                .map(ReductionPlan.Link::new);
        var bounds = plan.bounds().stream()
                .filter(bound ->
                        numbers[bound.low().atom()] >= 0 && numbers[bound.high().atom()] >= 0)
                .map(bound -> bound.between(renumbered(bound.low(), numbers), renumbered(bound.high(), numbers)));
        return new ReductionPlan(atoms.toList(), links.toList(), List.of(), bounds.toList(), null, plan.limits());
    }

    private static Measure renumbered(Measure measure, int[] numbers) {
        return measure.of(numbers[measure.atom()]);
    }

    static Form formOf(ReductionPlan core) {
        Set<List<Integer>> limits = IntStream.range(0, core.atoms().size())
                .boxed()
                .flatMap(atom -> core.atoms().get(atom).ranges().stream()
                        .filter(range -> !range.equals(RangeFilter.notNull(range.column())))
                        .map(range -> List.of(
                                atom,
                                range.column(),
                                range.low() > Long.MIN_VALUE ? 1 : 0,
                                range.high() < Long.MAX_VALUE ? 1 : 0)))
                .collect(Collectors.toSet());
        var bounds = core.bounds().stream().map(CoveringQuery::columnsOf).collect(Collectors.toSet());
        return new Form(core.atoms().stream().map(Relation::table).toList(), core.links(), limits, bounds);
    }

    /** The bound's two atoms, as negative numbers, each followed by the columns that its measure reads. */
    private static List<Integer> columnsOf(InequalityBound bound) {
        return Stream.of(bound.low(), bound.high())
                .flatMap(measure -> Stream.concat(
                        Stream.of(~measure.atom()), measure.formula().reads().map(Formula.Read::column)))
                .toList();
    }

    private static Relation loosest(Relation one, Relation other) {
        var ranges = one.ranges().stream()
                .flatMap(own -> other.ranges().stream()
                        .filter(range -> range.column() == own.column())
                        .map(range -> new RangeFilter(
                                own.column(), Math.min(own.low(), range.low()), Math.max(own.high(), range.high()))));
        var predicates = one.predicates().stream().filter(predicate -> has(other, predicate));
        return new Relation(one.table(), one.tableRows(), ranges.toList(), predicates.toList(), Relation.ANY_COPY);
    }

    /** Empty if no one bound between these columns follows from every core's. */
    private Optional<InequalityBound> loosest(List<ReductionPlan> cores, List<Integer> columns) {
        List<InequalityBound> each = cores.stream()
                .map(core -> core.bounds().stream()
                        .filter(bound -> columnsOf(bound).equals(columns))
                        .findFirst()
                        .orElseThrow())
                .toList();
        return each.stream()
                .reduce((one, other) -> new InequalityBound(
                        one.low(),
                        one.high(),
                        Math.max(one.factor(), other.factor()),
                        Math.max(one.offset(), other.offset()),
                        Math.max(one.slack(), other.slack())))
                .filter(loose -> each.stream().allMatch(own -> implies(own, loose)));
    }

    private static boolean implies(Relation own, Relation loose) {
        return loose.predicates().stream().allMatch(predicate -> has(own, predicate))
                && loose.ranges().stream()
                        .allMatch(wide -> own.ranges().stream()
                                .anyMatch(range -> range.column() == wide.column()
                                        && range.low() >= wide.low()
                                        && range.high() <= wide.high()));
    }

    /** A greater factor is looser only where it multiplies no negative number. */
    private boolean implies(InequalityBound own, InequalityBound loose) {
        TableSummary table = tables.get(form.tables().get(loose.high().atom()));
        boolean mayBeNegative = table.extent(loose.high().formula()).least() < 0;
        return columnsOf(own).equals(columnsOf(loose))
                && own.low().formula().equals(loose.low().formula())
                && own.high().formula().equals(loose.high().formula())
                && (mayBeNegative ? own.factor() == loose.factor() : own.factor() <= loose.factor())
                && own.offset() <= loose.offset()
                && own.slack() <= loose.slack();
    }

    private static boolean has(Relation relation, RowPredicate predicate) {
        return relation.predicates().stream().anyMatch(own -> own.id() == predicate.id());
    }
}
