package hypercube.spark.fuzz;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Stream;

/** Draws the case that a seed names. Most random joins are empty or huge, so DuckDB counts each and most are drawn again. */
final class Cases {
    /** Loading tables costs as much as several queries, so neighbouring seeds share a database. */
    static final int SEEDS_PER_DATABASE = 20;

    /** One database in so many has the awkward types and single blocks. The others have nested queries. */
    static final int BLOCK_PERIOD = 4;

    /** The seeds from this on draw {@link Grammar#RENAMING}, so that each earlier one still names the case that it did. */
    static final int FIRST_RENAMING_SEED = 100_000_000;

    /** The layered seeds from this on draw {@link Grammar#CUTTING}, for the same reason. */
    static final int FIRST_CUTTING_SEED = 1_000_000;

    /** And those from this on draw {@link Grammar#FACTS}. */
    static final int FIRST_FACTS_SEED = 2_000_000;

    /** And those from this on, but below a million more, draw {@link Grammar#PARTNERS}. */
    static final int FIRST_PARTNERS_SEED = 3_000_000;

    private static final int MOST_INNER_ROWS = Database.LARGEST_TABLE;

    private static final int MOST_RELATIVES = 9;

    enum Grammar {
        /** Single blocks over the awkward types. */
        BLOCKS,
        /** Blocks in, under and beside SQL's other constructs. */
        NESTED,
        /** The same with {@link Renamings}. */
        RENAMING,
        /** Paths whose hops are layers of those constructs. It is drawn only in batches. */
        LAYERED,
        /** Those, and the shapes of {@link CutGroups}. */
        CUTTING,
        /** Mostly lookups and computed measures. The tables do not grow, so batches with other settings share a layout. */
        FACTS,
        /** The same, with lookups in a table that is too large to copy. */
        PARTNERS;

        boolean favoursFacts() {
            return this == FACTS || this == PARTNERS;
        }

        boolean isLayered() {
            return this == LAYERED || this == CUTTING || favoursFacts();
        }
    }

    private final Engines engines;
    private final Grammar grammar;
    private final Database database;

    /** @param number of the database, which serves the seeds from {@code number * SEEDS_PER_DATABASE} on */
    Cases(Engines engines, long number) {
        this(engines, grammarOf(number), new Dice(~number));
    }

    Cases(Engines engines, Grammar grammar, Dice dice) {
        this.engines = engines;
        this.grammar = grammar;
        this.database = switch (grammar) {
            case BLOCKS -> Database.draw(dice);
            case NESTED, RENAMING -> Database.drawPlain(dice);
            case LAYERED, CUTTING -> Payments.draw(dice, false);
            case FACTS -> Payments.draw(dice, true);
            case PARTNERS -> Payments.drawWithUniqueParties(dice);
        };
    }

    private static Grammar grammarOf(long number) {
        if (number % BLOCK_PERIOD == 0) return Grammar.BLOCKS;
        return number * SEEDS_PER_DATABASE < FIRST_RENAMING_SEED ? Grammar.NESTED : Grammar.RENAMING;
    }

    Database database() {
        return database;
    }

    /** The tables as a batch finds them, when so many of their appends have been made. */
    Database afterAppends(int made, int all) {
        if (grammar.favoursFacts()) return database;
        return (grammar.isLayered() ? database : database.asSnapshots()).afterAppends(made, all);
    }

    Case draw(long seed) throws SQLException {
        var dice = new Dice(seed);
        var settings = Case.drawSettings(dice);
        engines.load(database);
        return new Case(
                database,
                settings,
                grammar == Grammar.BLOCKS ? block(dice, settings.containsKey(Case.ANSI)) : nestedQuery(dice));
    }

    /** Queries for one batch, over whichever part of the database is loaded. Blocks come in groups of one shape. */
    List<Statement> related(Dice dice, int count, boolean wrapsOnOverflow) {
        if (grammar.isLayered()) {
            return new LayeredQueries(dice, database, part -> isWorthLayering(dice, part), grammar)
                    .draw(count, grammar == Grammar.CUTTING);
        }
        List<Statement> queries = new ArrayList<>();
        while (queries.size() < count) {
            if (grammar != Grammar.BLOCKS) {
                var query = nestedQuery(dice);
                queries.add(new NestedQuery(query.syntax(), query.form(), Action.COLLECT));
                continue;
            }
            var first = block(dice, wrapsOnOverflow);
            queries.add(first);
            Stream.generate(() -> relative(dice, first))
                    .limit(MOST_RELATIVES)
                    .filter(query ->
                            engines.count(query.join().sql(), Court.MOST_ROWS).orElse(Integer.MAX_VALUE)
                                    <= Court.MOST_ROWS)
                    .filter(query -> engines.count("FROM (" + query.sql() + ")", Court.MOST_ROWS)
                                    .orElse(Integer.MAX_VALUE)
                            <= Court.MOST_ROWS)
                    .filter(query -> !queries.contains(query))
                    .forEach(queries::add);
        }
        return List.copyOf(queries.subList(0, count));
    }

    /** The same equalities, with other constants, perhaps one condition more or less, and perhaps another result. */
    private Query relative(Dice dice, Query first) {
        var join = first.join().relative(dice);
        var tests = new ArrayList<>(join.tests());
        if (!tests.isEmpty() && dice.chance(0.25)) tests.remove(dice.pick(tests));
        if (tests.isEmpty() || dice.chance(0.4)) tests.add(new Joins(dice, database).oneMoreTest(join.atoms()));
        join = join.withConditions(join.keys(), tests);
        return dice.chance(0.5)
                ? first.withJoin(join)
                : dice.chance(0.5) ? Query.draw(dice, database, join) : Query.drawLookup(dice, database, join);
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
            var query = NestedQuery.draw(
                    dice,
                    database,
                    grammar == Grammar.RENAMING,
                    part -> isWorthwhile(dice, part.duckDb(), MOST_INNER_ROWS));
            if (isWorthwhile(dice, "(" + query.withoutCut() + ")", Court.MOST_ROWS)) return query;
        }
    }

    /** Whatever is built on an empty relation is empty too, so hardly any is kept. */
    private boolean isWorthLayering(Dice dice, Syntax relation) {
        int rows =
                engines.count("FROM " + relation.duckDb(), 4 * MOST_INNER_ROWS).orElse(Integer.MAX_VALUE);
        return rows == 0 ? dice.chance(0.03) : rows <= 4 * MOST_INNER_ROWS;
    }

    private boolean isWorthwhile(Dice dice, String relation, int most) {
        return isWorthwhile(dice, engines.count("FROM " + relation, most), most);
    }

    private static boolean isWorthwhile(Dice dice, OptionalInt size, int most) {
        int rows = size.orElse(Integer.MAX_VALUE);
        return rows == 0 ? dice.chance(0.15) : rows <= most;
    }
}
