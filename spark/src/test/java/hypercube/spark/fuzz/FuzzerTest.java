package hypercube.spark.fuzz;

import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * Random queries give what the oracles give, in the rounds and with the rows that the engine promised. For other seeds:
 *
 * <pre>mvn test -Pfull -pl spark -am -Dtest=FuzzerTest -Dsurefire.failIfNoSpecifiedTests=false \
 *     -Dfuzz.first=1000 -Dfuzz.count=100000</pre>
 */
class FuzzerTest {
    @Test
    @Tag("slow")
    void randomQueriesAgreeWithTheOracles() throws Exception {
        long count = Long.getLong("fuzz.count", 600);
        var tally = Fuzzer.run(Long.getLong("fuzz.first", 0), count);
        System.out.println(tally);
        assertFalse(tally.containsKey(Fuzzer.FAILED), tally::toString);
        assertTrue(tally.getOrDefault("not empty", 0) >= count / 2, tally::toString);
    }
}
