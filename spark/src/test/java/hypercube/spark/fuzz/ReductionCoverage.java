package hypercube.spark.fuzz;

import hypercube.spark.Outcome;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Counts how often a reduction really got through each construct of the {@link LayeredQueries}. A query that reads all of
 * its rows says nothing about the rules that drop them, so a run with too few that did not is no pass.
 *
 * <p>A query's constructs count only if the reduction took a quarter of the rows from every one of its large scans, and
 * all of them from none. It could hardly have done so if a construct had stopped it.
 */
final class ReductionCoverage {
    static final String WITH_FACTS = "reduced by facts";

    private static final String THROUGH = "reduced through ";
    private static final String DRAWN = "with ";
    private static final String IN_ONE_TASK = "survivors joined in one task";
    private static final String IN_A_GRID = "survivors joined by a grid";
    private static final String WHERE_THEY_LIE = "survivors joined where they lie";
    private static final String WITHOUT_A_BLOCK = "survivors left to Spark's operators";

    private static final List<String> WAYS = List.of(IN_ONE_TASK, WHERE_THEY_LIE, IN_A_GRID, WITHOUT_A_BLOCK);

    private static final int LARGE_SCAN_ROWS = Database.LARGEST_TABLE / 10;
    private static final double MOST_LEFT = 0.75;

    /** Each construct that is drawn so often must have been reduced through. */
    private static final int ENOUGH_DRAWS = 300;

    /** The rows of these depend on all of their input, or may be joined to rows that no reduction sees. */
    private static final Set<Layer> OBSTACLES =
            EnumSet.of(Layer.LIMIT, Layer.FULL_JOIN, Layer.UNION_WITH_UNREADABLE, Layer.GLOBAL_AGGREGATE, Layer.ROLLUP);

    private static final Pattern DECLINED = Pattern.compile("reads its tables unreduced: ([^\\d.:]{1,60})");

    private ReductionCoverage() {}

    static List<String> traitsOf(String sql, Outcome outcome) {
        var constructs = LayeredQueries.constructsOf(sql);
        var estimate = outcome.report().estimate();
        var traits = new ArrayList<String>();
        constructs.forEach(construct -> traits.add(DRAWN + construct));
        DECLINED.matcher(estimate.text())
                .results()
                .forEach(why -> traits.add("unreduced: " + why.group(1).strip()));
        if (estimate.text().contains("kept as facts")) traits.add(WITH_FACTS);
        var operators = outcome.report().operators();
        if (operators.vectorOperators() > 0) traits.add("used vector operators");
        operators.rowOperators().forEach(why -> traits.add("row by row: " + why));
        if (estimate.scans().isEmpty()) return traits;

        if (estimate.blocks().isEmpty()) traits.add(WITHOUT_A_BLOCK);
        if (outcome.singleCells() > 0) traits.add(IN_ONE_TASK);
        int staying = outcome.stayingBlocks();
        if (staying > 0) traits.add(WHERE_THEY_LIE);
        if (estimate.blocks().size() > outcome.singleCells() + staying) traits.add(IN_A_GRID);

        var large = estimate.scans().stream()
                .filter(scan -> scan.filteredRows() >= LARGE_SCAN_ROWS)
                .toList();
        if (!large.isEmpty()
                && large.stream().allMatch(scan -> scan.rows() > 0 && scan.rows() <= MOST_LEFT * scan.filteredRows())) {
            constructs.forEach(construct -> traits.add(THROUGH + construct));
        }
        return traits;
    }

    /** Why a run of layered queries does not pass. */
    static List<String> objections(FuzzTally tally) {
        var objections = new ArrayList<>(tally.objections());
        for (Layer layer : Layer.values()) {
            if (!OBSTACLES.contains(layer)
                    && tally.of(DRAWN + layer) >= ENOUGH_DRAWS
                    && tally.of(THROUGH + layer) == 0) {
                objections.add("nothing was " + THROUGH + layer);
            }
        }
        int queries = tally.of(FuzzTally.QUERIES);
        if (WAYS.stream().mapToInt(tally::of).sum() < queries / 3) {
            objections.add("too few queries were reduced");
        }
        WAYS.stream().filter(way -> tally.of(way) < queries / 2000).forEach(way -> objections.add("too few " + way));
        return objections;
    }
}
