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
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkThrowable;

/** Tries cases, one at a time. An error is a failure, unless Spark raises the same one without the engine. */
record Court(Engines engines) {
    static final int MOST_ROWS = 5000 + Database.LARGEST_TABLE;

    static final String NOT_EMPTY = "not empty";
    static final String IN_THE_CUBE = "blocks in the cube";

    /** Each of a block's joins is counted, which can only understate the cube's share. */
    static final String LEFT_TO_SPARK = "inner joins left to Spark";

    Verdict hear(Case trial) throws SQLException {
        var settings = engines.spark.conf();
        engines.load(trial.database());
        settings.set("spark.sql.shuffle.partitions", 2);
        trial.settings().forEach(settings::set);
        try {
            return hear(trial, Check.of(engines, trial.query()));
        } finally {
            trial.settings().keySet().forEach(settings::unset);
            settings.set(Case.ZONE, "UTC");
        }
    }

    private Verdict hear(Case trial, Check check) {
        Outcome outcome;
        try {
            if (trial.settings().containsKey(Case.SHARE)) {
                expectAmongRelatives(trial.query().sql(), check);
            }
            outcome = Outcome.inANight(check::run);
        } catch (Exception | AssertionError | StackOverflowError error) {
            return sharedWithSpark(check, error)
                    .<Verdict>map(Verdict.Shared::new)
                    .orElseGet(() -> Failed.by(error));
        }
        try {
            var verdict = check.judge(outcome);
            return verdict instanceof Agreed agreed ? withTraitsOf(outcome, agreed) : verdict;
        } catch (Exception error) {
            return Failed.by(error);
        }
    }

    /** So the case's answer may be sifted from a round that it leads, or that one of the others has led. */
    private void expectAmongRelatives(String sql, Check check) {
        var dice = new Dice(sql.hashCode());
        var relatives = check.relatives(dice);
        if (relatives.isEmpty()) return;
        try {
            relatives.forEach(relative -> Hypercube.expect(engines.spark.sql(relative)));
            Hypercube.expect(engines.spark.sql(sql));
            if (dice.chance(0.5)) Outcome.of(engines.spark, relatives.get(0));
        } catch (Exception notOnTrial) {
            // Other constants may overflow, and the case must be right all the same.
        }
    }

    private Optional<String> sharedWithSpark(Check check, Throwable error) {
        try {
            Outcome.withoutEngine(engines.spark, check::run);
            return Optional.empty();
        } catch (Exception sparks) {
            return condition(error).filter(condition -> condition(sparks).equals(Optional.of(condition)));
        }
    }

    /** Spark's name for the innermost of the errors. Overflows are all one, since either plan may meet any first. */
    private static Optional<String> condition(Throwable error) {
        if (ExceptionUtils.indexOfType(error, ArithmeticException.class) >= 0) return Optional.of("arithmetic");
        return ExceptionUtils.getThrowableList(error).stream()
                .map(cause -> cause instanceof SparkThrowable named ? named.getCondition() : null)
                .filter(Objects::nonNull)
                .reduce((outer, inner) -> inner)
                .or(() -> thrownBySparksInliner(error));
    }

    /** Spark misplaces some nested WITHs, and then fails with an error that has no name. */
    private static Optional<String> thrownBySparksInliner(Throwable error) {
        return Stream.of(error.getStackTrace())
                .map(StackTraceElement::getClassName)
                .filter(name -> !name.startsWith("scala."))
                .findFirst()
                .filter(name -> name.endsWith(".optimizer.InlineCTE"));
    }

    private static Agreed withTraitsOf(Outcome outcome, Agreed agreed) {
        var estimate = outcome.report().estimate();
        var traits = new ArrayList<>(agreed.traits());
        if (!outcome.answer().rows().isEmpty()) traits.add(NOT_EMPTY);
        if (estimate.text().toLowerCase().contains("this round serves")) traits.add("sifted");
        traits.addAll(Collections.nCopies(estimate.blocks().size(), IN_THE_CUBE));
        for (String fallback : estimate.fallbacks()) {
            if (fallback.matches("(?s)(INNER|CROSS) .*")) traits.add(LEFT_TO_SPARK);
        }
        return new Agreed(traits);
    }
}
