package hypercube.spark.fuzz;

import hypercube.spark.Answer;
import hypercube.spark.Outcome;
import hypercube.spark.fuzz.Verdict.Failed;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.SparkSession;

/**
 * Checks one block's answer and rounds. DuckDB is asked first because it is cheap. Where it differs, or cannot
 * say, stock Spark decides, since the two disagree about the awkward types and it is Spark's meaning that the
 * engine must keep. Neither is asked for the query's LIMIT, which is applied here.
 */
record BlockCheck(Engines engines, Query query) implements Check {
    /** Now and then Spark decides anyway, lest the engine share a meaning with DuckDB that is not Spark's. */
    private static final int SPOT_CHECK_PERIOD = 16;

    private static final String DECIDED_BY_SPARK = "decided by Spark";

    private static final String RAISED_EARLY = "raised an error on a row that an earlier join may remove";

    /** Words by which a plan says that it folds, bands, prunes and splits. */
    private static final List<String> MEANS = List.of("folding", "bands of", "key filter", "split over");

    @Override
    public boolean isAffordable() {
        return engines.count(query.join().sql(), Court.MOST_ROWS).orElse(0) <= Court.MOST_ROWS;
    }

    @Override
    public List<String> relatives(Dice dice) {
        return Stream.generate(() -> query.join().relative(dice))
                .limit(dice.between(0, 4))
                .filter(join -> engines.count(join.sql(), Court.MOST_ROWS).orElse(Integer.MAX_VALUE) <= Court.MOST_ROWS)
                .map(join -> query.withJoin(join).sql())
                .toList();
    }

    @Override
    public Answer run(SparkSession session) {
        return Answer.of(session.sql(query.sql()));
    }

    /** DuckDB means something else by the awkward types. */
    @Override
    public boolean raisesInDuckDb() {
        return false;
    }

    @Override
    public Verdict judge(Outcome outcome) {
        var answer = outcome.answer();
        var traits = new ArrayList<String>();
        boolean spotCheck = query.sql().hashCode() % SPOT_CHECK_PERIOD == 0;
        if (spotCheck
                || engines.askDuckDb(query.unlimitedSql())
                        .filter(expected -> agree(answer, expected))
                        .isEmpty()) {
            traits.add(DECIDED_BY_SPARK);
            var expected = sparksAnswer(traits);
            if (!agree(answer, expected) && engines.stockSparkDropsPlaces(query.unlimitedSql())) {
                traits.add(Excuse.ORACLE_ROUNDS.words);
                expected = Answer.of(engines.mended.sql(query.unlimitedSql()));
            }
            if (!agree(answer, expected)) return new Failed("wrong answer", answer.against(expected));
        }
        if (!outcome.fallbacks().stream().allMatch(query::mayLeaveToSpark)) {
            var unexpected = outcome.fallbacks().stream().filter(fallback -> !query.mayLeaveToSpark(fallback));
            return unexpected.allMatch(fallback -> fallback.endsWith(RAISED_EARLY)) && mayRaise()
                    ? new Verdict.Agreed(traits)
                    : new Failed("unexpected fallback", "" + outcome.fallbacks());
        }
        // Spark's optimiser drops a join that it can see is empty, and never runs one whose rows nobody reads.
        boolean joined = engines.count(query.join().sql(), 0).orElse(0) > 0
                && !answer.rows().isEmpty();
        boolean mustRun = joined && query.around().equals(Query.ALONE) && !traits.contains(DECIDED_BY_SPARK);
        int rounds = query.join().rounds();
        if (outcome.rounds() > rounds && SparksPlan.of(engines, query).cutsABlock()) rounds = query.mostRounds();
        if (outcome.rounds() > rounds && SparksPlan.of(engines, query).joinsOnlyByASum()) rounds++;
        if (outcome.rounds() > rounds || mustRun && outcome.rounds() == 0) {
            return new Failed("wrong rounds", outcome.rounds() + " rounds where " + rounds + " were expected");
        }
        var plan = outcome.report().estimate().text().toLowerCase();
        traits.add("means " + MEANS.stream().filter(plan::contains).toList());
        return new Verdict.Agreed(traits);
    }

    /** Spark drops an ORDER BY of constants, and then any rows will do. */
    @Override
    public boolean mayStopEarly(Outcome outcome) {
        return query.form() == Query.Form.SOME
                || query.form() == Query.Form.TOP
                        && !SparksPlan.of(engines, query).sortsAJoin();
    }

    /**
     * Spark may overflow on a tuple that another condition rejects, and that the engine never forms. Such a tuple is
     * in no answer, so Spark must give the same rows when its arithmetic wraps around instead.
     */
    private Answer sparksAnswer(List<String> traits) {
        try {
            return engines.askStockSpark(query.unlimitedSql());
        } catch (Exception raised) {
            if (!isArithmetic(raised) || engines.stock.conf().get(Case.ANSI).equals("false")) throw raised;
            traits.add(Excuse.ORACLE_OVERFLOWS.words);
            // Other queries of a batch may be using the session.
            var wrapping = ((org.apache.spark.sql.classic.SparkSession) engines.stock).cloneSession();
            wrapping.conf().set(Case.ANSI, false);
            return Answer.of(wrapping.sql(query.unlimitedSql()));
        }
    }

    private static boolean isArithmetic(Exception raised) {
        return ExceptionUtils.indexOfType(raised, ArithmeticException.class) >= 0;
    }

    private boolean agree(Answer answer, Answer unlimited) {
        int limited = Math.min(Query.LIMIT, unlimited.rows().size());
        return switch (query.form()) {
            case SOME -> answer.minus(unlimited).isEmpty() && answer.rows().size() == limited;
            case TOP -> answer.rows().equals(unlimited.rows().subList(0, limited));
            case ORDERED -> answer.equals(unlimited);
            default -> answer.sorted().equals(unlimited.sorted());
        };
    }

    /** Whether a condition overflows on some rows. The engine may then leave the join to Spark's order of evaluation. */
    private boolean mayRaise() {
        return query.join().conditionsAlone().anyMatch(sql -> {
            try {
                engines.askStockSpark(sql);
                return false;
            } catch (Exception raised) {
                return isArithmetic(raised);
            }
        });
    }
}
