package hypercube.spark.fuzz;

import hypercube.spark.Outcome;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Counts how often a reduction really got through each construct of the {@link LayeredQueries}. A query that reads all of
 * its rows says nothing about the rules that drop them, so a run with too few that did not is no pass.
 *
 * <p>A construct counts only if all of the query's hops are one CTE, and the semi-joins left a quarter of the rows at most.
 * They could hardly have done so if the construct had stopped them.
 */
final class ReductionCoverage {
    private static final String THROUGH = "reduced through ";
    private static final String DRAWN = "with ";
    private static final String IN_ONE_TASK = "survivors joined in one task";
    private static final String IN_A_GRID = "survivors read in place, by a grid";
    private static final String WITHOUT_A_BLOCK = "survivors left to Spark's operators";

    /** Each construct that is drawn so often must have been reduced through. */
    private static final int ENOUGH_DRAWS = 300;

    /** The rows of these depend on all of their input, or may be joined to rows that no reduction sees. */
    private static final Set<Layer> OBSTACLES =
            EnumSet.of(Layer.LIMIT, Layer.FULL_JOIN, Layer.UNION_WITH_UNREADABLE, Layer.GLOBAL_AGGREGATE, Layer.ROLLUP);

    private static final Pattern SURVIVORS =
            Pattern.compile("Semi-joins over the layout leave ([\\d,]+) of about ([\\d,]+) ");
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
        if (outcome.report().reduction().measured().isPresent()
                && estimate.blocks().isEmpty()) traits.add(WITHOUT_A_BLOCK);
        if (outcome.reducedBlocks() > 0)
            traits.add(outcome.singleCells() == estimate.blocks().size() ? IN_ONE_TASK : IN_A_GRID);

        long[] left = new long[2];
        SURVIVORS.matcher(estimate.text()).results().forEach(rows -> {
            left[0] += number(rows.group(1));
            left[1] += number(rows.group(2));
        });
        if (left[0] > 0
                && 4 * left[0] <= left[1]
                && !constructs.contains(LayeredQueries.Shape.PATH_OVER_OWN_HOPS.name())) {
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
        if (Stream.of(IN_ONE_TASK, IN_A_GRID, WITHOUT_A_BLOCK)
                        .mapToInt(tally::of)
                        .sum()
                < queries / 3) {
            objections.add("too few queries were reduced");
        }
        Stream.of(IN_ONE_TASK, IN_A_GRID, WITHOUT_A_BLOCK)
                .filter(way -> tally.of(way) < queries / 500)
                .forEach(way -> objections.add("too few " + way));
        return objections;
    }

    private static long number(String grouped) {
        return Long.parseLong(grouped.replace(",", ""));
    }
}
