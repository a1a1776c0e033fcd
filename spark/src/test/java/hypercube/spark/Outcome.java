package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.QueryReport;
import java.util.List;
import java.util.function.Supplier;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A query's answer, and the engine's account of how it got it. */
public record Outcome(Answer answer, QueryReport report) {
    public static Outcome of(SparkSession session, String sql) {
        return of(session, () -> session.sql(sql));
    }

    public static Outcome of(SparkSession session, Supplier<Dataset<Row>> query) {
        try (var watch = Hypercube.watch(session, estimate -> {})) {
            return new Outcome(Answer.of(query.get()), watch.report());
        }
    }

    /** Runs the query as one of a batch, which has its tables laid out. */
    public static Outcome inABatch(SparkSession session, String sql) {
        Hypercube.expect(session.sql(sql));
        return of(session, sql);
    }

    /** What Spark's own joins answer. */
    public static Answer pairwise(SparkSession session, String sql) {
        return withoutEngine(session, () -> Answer.of(session.sql(sql)));
    }

    public static <T> T withoutEngine(SparkSession session, Supplier<T> work) {
        session.conf().set("spark.hypercube.enabled", false);
        try {
            return work.get();
        } finally {
            session.conf().unset("spark.hypercube.enabled");
        }
    }

    /** A number of the report, by its name in JSON. */
    public double figure(String name) {
        return ((Number) report.fields().get(name)).doubleValue();
    }

    public int rounds() {
        return (int) figure("shuffle_rounds");
    }

    public List<String> fallbacks() {
        return report.estimate().fallbacks();
    }

    /** How many blocks read only the survivors of a reduction. */
    public int reducedBlocks() {
        return blocksThatNote("Semi-joins over the layout leave");
    }

    /** How many of those were joined by one task. */
    public int singleCells() {
        return blocksThatNote("one task joins them all");
    }

    /** How many blocks left their largest input where it was. */
    public int stayingBlocks() {
        return blocksThatNote("stays where it is");
    }

    public long estimatedRowsOfProbes() {
        return report.estimate().blocks().stream()
                .filter(block -> block.notes().stream().anyMatch(note -> note.contains("There is no grid")))
                .mapToLong(block -> block.rows())
                .sum();
    }

    /** The rows that the blocks shuffled, over their own estimates. */
    public double accuracy() {
        long estimated = report.estimate().blockRows();
        return report.shuffledRows() == estimated ? 1 : (double) report.shuffledRows() / estimated;
    }

    /** What every block of inner joins is promised. */
    public Outcome assertOneRound() {
        var plan = report.estimate().text();
        assertEquals(List.of(), fallbacks(), plan);
        assertEquals(1, rounds(), plan);
        assertTrue(keptEstimate(), () -> "%,d rows were shuffled after%n%s".formatted(report.shuffledRows(), plan));
        return this;
    }

    /** The same on two executors, where the estimate must also cover losing the one that may hold every cell. */
    public Outcome assertOneRoundWithReserve() {
        var plan = report.estimate().text();
        assertEquals(List.of(), fallbacks(), plan);
        assertEquals(1, rounds(), plan);
        long planned = report.blocks().get(0).cellRows().stream()
                .mapToLong(rows -> rows)
                .sum();
        assertEquals(planned, report.shuffledRows(), 0.1 * planned, plan);
        assertEquals(Math.ceil(2 * planned / 1.5), report.estimate().blockRows(), plan);
        return this;
    }

    public Outcome assertAnswer(Answer expected) {
        assertTrue(answer.sorted().equals(expected.sorted()), () -> answer.against(expected));
        return this;
    }

    public boolean keptEstimate() {
        return accuracy() >= 0.9 && accuracy() <= 1.1;
    }

    private int blocksThatNote(String words) {
        return (int) report.estimate().blocks().stream()
                .filter(block -> block.notes().stream().anyMatch(note -> note.contains(words)))
                .count();
    }
}
