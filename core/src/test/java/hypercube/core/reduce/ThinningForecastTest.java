package hypercube.core.reduce;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.layout.KeySketch;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Rings and chains over one table, whose copy 0 is by the payer and copy 1 by the payee. */
class ThinningForecastTest {
    private static final int KEYS = 50_000;

    @Test
    void aRingOfBusyAccountsCannotBeThinned() {
        ReductionResult left = forecast(3, 20, KEYS / 100).orElseThrow();
        assertEquals(0.98, (double) left.rows() / left.filteredRows(), 0.02);
    }

    @Test
    void payeesWhoNeverPayAreWorthRemoving() {
        assertTrue(forecast(3, 20, KEYS / 5).isEmpty());
    }

    @Test
    void cycleMasksMayThinARingOfQuietAccounts() {
        assertTrue(forecast(3, 10, 0).isEmpty());
    }

    @Test
    void aChainIsNotJudged() {
        assertTrue(forecast(2, 20, 0).isEmpty());
    }

    /** @param strangers so many payees never pay, and as many payers are never paid */
    private static Optional<ReductionResult> forecast(int links, int rowsPerKey, int strangers) {
        var hop = new ReductionPlan.Relation(
                0, (long) KEYS * rowsPerKey, List.of(), List.of(), ReductionPlan.Relation.ANY_COPY);
        var ring = IntStream.range(0, links)
                .mapToObj(atom ->
                        ReductionPlan.Link.of(List.of(new AtomCopy(atom, 1), new AtomCopy((atom + 1) % 3, 0))))
                .toList();
        var plan = new ReductionPlan(List.of(hop, hop, hop), ring, List.of(), List.of(), null, RandomPlans.EAGER);
        List<KeySketch> copies = List.of(sketch(0, rowsPerKey, 3), sketch(strangers, rowsPerKey, 7));
        return ThinningForecast.ifInVain(plan, rows -> copies.get(rows.copy()));
    }

    private static KeySketch sketch(int firstKey, int rowsPerKey, int members) {
        var parts = Stream.generate(KeySketch.Builder::new).limit(members).toList();
        IntStream.range(firstKey, firstKey + KEYS)
                .forEach(key -> parts.get(key % members).add(key, rowsPerKey));
        return parts.stream()
                .map(KeySketch.Builder::build)
                .reduce(KeySketch::and)
                .orElseThrow();
    }
}
