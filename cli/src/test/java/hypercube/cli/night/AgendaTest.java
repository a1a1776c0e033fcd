package hypercube.cli.night;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AgendaTest {
    private Instant now = Instant.EPOCH;

    @Test
    void anAnalystWithManyQueriesWaitsForTheOthersTurns() {
        var agenda = agendaOf(1, "greedy/a 1", "greedy/a 2", "greedy/a 3", "modest/a 4", "shy/a 5");
        var analysts =
                Stream.generate(() -> agenda.start().orElseThrow().analyst()).limit(5);
        assertEquals(List.of("greedy", "modest", "shy", "greedy", "greedy"), analysts.toList());
        assertTrue(agenda.start().isEmpty());
    }

    @Test
    void eachShapeIsTriedOnceAndThenTheLongestGoesFirst() {
        var agenda = agendaOf(1, "x/quick 1", "x/quick 2", "x/slow 1", "x/slow 2");
        assertEquals("quick 1", runFor(1, agenda));
        assertEquals("slow 1", runFor(50, agenda));
        assertEquals("slow 2", runFor(50, agenda));
        assertEquals("quick 2", runFor(1, agenda));
    }

    @Test
    void aShapeThatIsStillRunningCountsAsAtLeastThatLong() {
        var agenda = agendaOf(1, "x/slow 1", "x/quick 1", "x/quick 2", "x/slow 2");
        agenda.start();
        runFor(1, agenda);
        now = now.plusSeconds(10);
        assertEquals("slow 2", runFor(1, agenda));
    }

    @Test
    void oneLaneInThreeIsKeptForQuickQueries() {
        var agenda = agendaOf(3, "x/slow 1", "x/quick 1", "x/slow 2", "x/slow 3", "x/slow 4", "x/quick 2", "x/quick 3");
        runFor(50, agenda);
        runFor(1, agenda);
        var next = Stream.generate(() -> agenda.start().orElseThrow().sql()).limit(3);
        assertEquals(List.of("quick 2", "slow 2", "slow 3"), next.toList());
    }

    @Test
    void aQueryThatWouldOutlastTheNightDoesNotWaitForItsTurn() {
        var agenda = agendaOf(2, "x/slow 1", "x/slow 2", "y/quick 1", "z/quick 2");
        assertEquals("slow 1", runFor(50, agenda));
        assertEquals("slow 2", runFor(50, agenda));
    }

    @Test
    void progressWeighsQueriesByTheirTime() {
        var agenda = agendaOf(1, "x/slow 1", "x/quick 1", "x/slow 2");
        assertTrue(agenda.fractionDone().isEmpty());
        runFor(49, agenda);
        runFor(2, agenda);
        assertEquals(0.51, agenda.fractionDone().orElseThrow(), 1e-9);
        runFor(49, agenda);
        assertEquals(1, agenda.fractionDone().orElseThrow());
    }

    @Test
    void constantsAndLayoutAreNoPartOfAShapeButAliasesAre() {
        assertEquals(
                QueryTemplate.of("SELECT t1.a FROM t t1 WHERE b > 0.5 AND c = 'x'"),
                QueryTemplate.of("-- Mine.\nselect t1.a from t t1\nwhere b > 70 and c = 'y'"));
        assertTrue(!QueryTemplate.of("SELECT t1.a").equals(QueryTemplate.of("SELECT t2.a")));
    }

    /** Each is "analyst/text". */
    private Agenda agendaOf(int lanes, String... queries) {
        var tasks = Arrays.stream(queries).map(name -> new PendingQuery(name, name.split("/")[0], name.split("/")[1]));
        return new Agenda(tasks.toList(), lanes, () -> now);
    }

    private String runFor(int seconds, Agenda agenda) {
        var task = agenda.start().orElseThrow();
        now = now.plusSeconds(seconds);
        agenda.finish(task);
        return task.sql();
    }
}
