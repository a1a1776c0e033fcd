package hypercube.spark.fuzz;

import hypercube.spark.Hypercube;
import hypercube.spark.Outcome;
import hypercube.spark.fuzz.Verdict.Agreed;
import hypercube.spark.fuzz.Verdict.Failed;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.SparkSession;

/** Tries cases. An error is a failure, unless stock Spark, which has none of our rules, raises it too. */
record Court(Engines engines) {
    static final int MOST_ROWS = 5000 + Database.LARGEST_TABLE;

    static final String NOT_EMPTY = "not empty";
    static final String IN_THE_CUBE = "blocks in the cube";
    static final String REDUCED = "blocks reduced";
    static final String IN_ONE_CELL = "blocks reduced to a single cell";
    static final String MET_A_LOSS = "ran while an executor was lost";

    /** Each of a block's joins is counted, which can only understate the cube's share. */
    static final String LEFT_TO_SPARK = "inner joins left to Spark";

    Verdict hear(Case trial) throws SQLException {
        engines.load(trial.database());
        try (var settings = engines.use(trial.settings())) {
            var check = Check.of(engines, trial.query());
            try {
                engines.defineViews(trial.query());
                if (trial.settings().containsKey(Case.SHARE)) {
                    expectAmongRelatives(trial.query().sql(), check);
                }
            } catch (Exception | AssertionError | StackOverflowError error) {
                return judgeError(check, error);
            }
            return hear(check, () -> false);
        }
    }

    /**
     * The tables and the settings are in place. Several threads may do this at once.
     *
     * @param metALoss says afterwards whether an executor was lost while the query ran
     */
    Verdict hear(Check check, BooleanSupplier metALoss) throws SQLException {
        Outcome outcome;
        var watch = new EstimateWatch(engines.spark);
        try (watch) {
            outcome = new Outcome(check.run(engines.spark), watch.report());
        } catch (Exception | AssertionError | StackOverflowError error) {
            return watch.breach().isPresent() ? watch.breach().get() : judgeError(check, error);
        }
        if (watch.breach().isPresent()) return watch.breach().get();
        try {
            var verdict = check.judge(outcome);
            if (verdict instanceof Agreed agreed && metALoss.getAsBoolean()) {
                return outcome.accuracy() > 1.5
                        ? Failed.missedEstimate(outcome)
                        : withTraitsOf(outcome, agreed).with(MET_A_LOSS);
            }
            return verdict instanceof Agreed agreed
                    ? judgeEstimate(check, outcome, withTraitsOf(outcome, agreed))
                    : verdict;
        } catch (Exception error) {
            return Failed.by(error);
        }
    }

    /** So the case is one of a small batch, whose layout it may be reduced over. A night would fail it for an error here. */
    private void expectAmongRelatives(String sql, Check check) {
        var dice = new Dice(sql.hashCode());
        var relatives = check.relatives(dice);
        Hypercube.expect(engines.spark.sql(sql));
        try {
            relatives.forEach(relative -> Hypercube.expect(engines.spark.sql(relative)));
            if (!relatives.isEmpty() && dice.chance(0.5)) Outcome.of(engines.spark, relatives.get(0));
        } catch (Exception notOnTrial) {
            // Other constants may overflow, and the case must be right all the same.
        }
    }

    private Verdict judgeEstimate(Check check, Outcome outcome, Agreed agreed) {
        if (outcome.keptEstimate()) return agreed;
        if (outcome.accuracy() > 1) return Failed.missedEstimate(outcome);
        if (engines.isCluster() && outcome.report().estimate().blockRows() <= withFullReserve(outcome)) return agreed;
        if (isCeiling(outcome)) return agreed.with(Excuse.BELOW_A_CEILING.words);
        return check.mayStopEarly(outcome) ? agreed.with(Excuse.STOPPED_EARLY.words) : Failed.missedEstimate(outcome);
    }

    /**
     * A copied input is estimated before its filters. So is a single cell's, in which Spark's own joins may leave a scan
     * unread.
     */
    private static boolean isCeiling(Outcome outcome) {
        return outcome.stayingBlocks() > 0
                || outcome.singleCells() > 0 && !outcome.fallbacks().isEmpty();
    }

    /**
     * If one executor may hold all of a block's rows, 1.5 times the estimate must cover shuffling each of them twice, and
     * fetching each survivor of a reduction to map it again. A block of probes also reserves its copies and exchanges,
     * which count as other rows.
     */
    private static double withFullReserve(Outcome outcome) {
        double blocks = outcome.report().blocks().stream()
                .mapToDouble(block -> Math.ceil(2 * block.rows() / 1.5))
                .sum();
        double survivors = outcome.report().estimate().scans().stream()
                .mapToDouble(scan -> Math.ceil(scan.rows() / 1.5))
                .sum();
        return blocks + survivors + outcome.estimatedRowsOfProbes();
    }

    /**
     * Stock Spark may answer only because one of its own bugs has dropped the bad row. That excuses the error if DuckDB
     * raises one too, and Spark's joins raise the same once those bugs are mended.
     */
    Verdict judgeError(Check check, Throwable error) throws SQLException {
        var condition = condition(error);
        if (condition.isEmpty()) return Failed.by(error);
        if (errorIn(engines.stock, check).equals(condition)) return new Verdict.Shared(condition.get());
        return check.raisesInDuckDb() && errorIn(engines.mended, check).equals(condition)
                ? new Verdict.MissedBySpark(condition.get())
                : Failed.by(error);
    }

    private static Optional<String> errorIn(SparkSession session, Check check) {
        try {
            check.run(session);
            return Optional.empty();
        } catch (Exception raised) {
            return condition(raised);
        }
    }

    /** Spark's name for the innermost of the errors. Overflows are all one, since either plan may meet any first. */
    private static Optional<String> condition(Throwable error) {
        if (ExceptionUtils.indexOfType(error, ArithmeticException.class) >= 0) return Optional.of("arithmetic");
        return ExceptionUtils.getThrowableList(error).stream()
                .map(cause -> cause instanceof SparkThrowable named ? named.getCondition() : null)
                .filter(Objects::nonNull)
                .reduce((outer, inner) -> inner)
                .map(name -> name.equals("INTERNAL_ERROR") ? firstWordsOf(error) : name)
                .or(() -> thrownBySparksOptimiser(error));
    }

    /** Internal errors all have one name, and only their words tell them apart. Those before a column's id are stable. */
    private static String firstWordsOf(Throwable error) {
        return ExceptionUtils.getRootCauseMessage(error).split("[#\\d\\n]")[0];
    }

    /** Some of Spark's rules fail with an error that has no name, as on nested WITHs. The rule then stands for it. */
    private static Optional<String> thrownBySparksOptimiser(Throwable error) {
        return Stream.of(error.getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> !name.startsWith("scala.") && !name.endsWith(".AttributeMap"))
                .findFirst()
                .filter(name -> name.matches(".*\\.catalyst\\.(optimizer|plans\\.logical)\\..*"));
    }

    private static Agreed withTraitsOf(Outcome outcome, Agreed agreed) {
        var estimate = outcome.report().estimate();
        var traits = new ArrayList<>(agreed.traits());
        if (!outcome.answer().rows().isEmpty()) traits.add(NOT_EMPTY);
        traits.addAll(Collections.nCopies(outcome.reducedBlocks(), REDUCED));
        traits.addAll(Collections.nCopies(outcome.singleCells(), IN_ONE_CELL));
        if (estimate.text().contains("covering")) traits.add("started from a covering query");
        if (estimate.text().contains("raised an error")) traits.add("ran unreduced after an error");
        if (outcome.report().layoutRows() > 0) traits.add("layouts built");
        traits.addAll(Collections.nCopies(estimate.blocks().size(), IN_THE_CUBE));
        for (String fallback : estimate.fallbacks()) {
            if (fallback.matches("(?s)(INNER|CROSS) .*")) traits.add(LEFT_TO_SPARK);
        }
        return new Agreed(traits);
    }
}
