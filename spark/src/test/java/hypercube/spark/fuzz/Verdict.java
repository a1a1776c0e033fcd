package hypercube.spark.fuzz;

import java.util.Set;

/** What came of one case. */
sealed interface Verdict {
    /** @param traits what the case turned out to exercise, for the tally */
    record Agreed(Set<String> traits) implements Verdict {}

    /** The query has no one right answer, since it overflows on some rows. */
    record Undefined() implements Verdict {}

    /** @param kind the same for failures that probably have one cause */
    record Failed(String kind, String detail) implements Verdict {}
}
