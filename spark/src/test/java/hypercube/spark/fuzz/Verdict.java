package hypercube.spark.fuzz;

import hypercube.spark.Outcome;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkThrowable;

/** What came of one case. */
sealed interface Verdict {
    /** @param traits what the case turned out to exercise, for the tally, each as often as it did */
    record Agreed(List<String> traits) implements Verdict {
        Agreed with(String trait) {
            return new Agreed(Stream.concat(traits.stream(), Stream.of(trait)).toList());
        }
    }

    /** @param error what both the engine and stock Spark raise */
    record Shared(String error) implements Verdict {}

    /** @param error what Spark raises too once its own bugs are mended, and misses only because it computes wrong rows */
    record MissedBySpark(String error) implements Verdict {}

    /** @param kind the same for failures that probably have one cause */
    record Failed(String kind, String detail) implements Verdict {
        static Failed by(Throwable error) {
            var cause = ExceptionUtils.getRootCause(error);
            var trace = ExceptionUtils.getStackTrace(cause).lines().toList();
            var place = trace.stream()
                    .filter(line -> line.contains("at hypercube."))
                    .findFirst();
            var name = cause instanceof SparkThrowable named
                    ? named.getCondition()
                    : cause.getClass().getSimpleName();
            return new Failed(
                    name + " " + place.orElse("").strip(),
                    String.join("\n", trace.subList(0, Math.min(14, trace.size()))));
        }

        static Failed missedEstimate(Outcome outcome) {
            var report = outcome.report();
            return new Failed(
                    "estimate missed",
                    report.shuffledRows() + " rows after\n" + report.estimate().text());
        }
    }
}
