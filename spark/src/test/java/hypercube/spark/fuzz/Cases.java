package hypercube.spark.fuzz;

import java.sql.SQLException;
import java.util.List;
import java.util.OptionalInt;

/** Draws the case that a seed names. Most random joins are empty or huge, so DuckDB counts each and most are drawn again. */
final class Cases {
    /** Loading tables costs as much as several queries, so neighbouring seeds share a database. */
    static final int SEEDS_PER_DATABASE = 20;

    /** One database in so many has the awkward types and single blocks. The others have nested queries. */
    static final int BLOCK_PERIOD = 4;

    private static final int MOST_INNER_ROWS = Database.LARGEST_TABLE;

    private final Engines engines;
    private final boolean nested;
    private final Database database;

    /** @param number of the database, which serves the seeds from {@code number * SEEDS_PER_DATABASE} on */
    Cases(Engines engines, long number) {
        var dice = new Dice(~number);
        this.engines = engines;
        this.nested = number % BLOCK_PERIOD != 0;
        this.database = nested ? Database.drawPlain(dice) : Database.draw(dice);
    }

    Case draw(long seed) throws SQLException {
        var dice = new Dice(seed);
        var settings = Case.drawSettings(dice);
        engines.load(database);
        return new Case(database, settings, nested ? nestedQuery(dice) : block(dice, settings.containsKey(Case.ANSI)));
    }

    private Query block(Dice dice, boolean wrapsOnOverflow) {
        while (true) {
            var query = Query.draw(dice, database);
            var join = query.join();
            var size = engines.count(join.sql(), Court.MOST_ROWS);
            if (size.isEmpty() && wrapsOnOverflow) {
                size = engines.count(join.withConditions(join.keys(), List.of()).sql(), Court.MOST_ROWS);
            }
            if (isWorthwhile(dice, size, Court.MOST_ROWS)) return query;
        }
    }

    private NestedQuery nestedQuery(Dice dice) {
        while (true) {
            var query = NestedQuery.draw(dice, database, part -> isWorthwhile(dice, part.duckDb(), MOST_INNER_ROWS));
            if (isWorthwhile(dice, "(" + query.withoutCut() + ")", Court.MOST_ROWS)) return query;
        }
    }

    private boolean isWorthwhile(Dice dice, String relation, int most) {
        return isWorthwhile(dice, engines.count("FROM " + relation, most), most);
    }

    private static boolean isWorthwhile(Dice dice, OptionalInt size, int most) {
        int rows = size.orElse(Integer.MAX_VALUE);
        return rows == 0 ? dice.chance(0.15) : rows <= most;
    }
}
