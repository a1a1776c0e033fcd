package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Maps;
import hypercube.core.report.BatchPlan;
import hypercube.spark.fuzz.Snapshots;
import hypercube.spark.layout.ClusterSize;
import hypercube.spark.layout.LayoutDefinition;
import hypercube.spark.layout.LayoutDesigner;
import hypercube.spark.layout.LayoutRoom;
import hypercube.spark.logical.scans.ScanGraph;
import hypercube.spark.planner.QueryReducer$;
import hypercube.spark.runtime.HypercubeSettings$;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;
import scala.util.Either;

/** Too little room for a layout slows only the queries that need what it leaves out, and the night says what that is. */
@Tag("slow")
class TrimmedLayoutTest {
    private static final int ROWS = 20_000;
    private static final String HOPS = "SELECT a.id, %s FROM t a JOIN t b ON b.src = a.dst WHERE a.id < %d";

    private final SparkSession spark = (SparkSession) LocalSpark.session(Map.of("spark.hypercube.eager", true));
    private final Map<String, String> queries = new TreeMap<>();

    /** The two texts are equally long, and take most of the table. */
    @BeforeEach
    void defineNight() {
        Snapshots.define(spark, "t", """
                SELECT id, id * 3 %% 9001 AS src, id * 7 %% 9001 AS dst, sha2('a' || id, 512) AS rare,
                  sha2('b' || id, 512) AS usual FROM range(%d)""".formatted(ROWS));
        for (int number = 0; number < 12; number++) queries.put("hunt" + number, HOPS.formatted("b.id", 20 + number));
        for (int number = 0; number < 3; number++) queries.put("list" + number, HOPS.formatted("b.usual", 20 + number));
        queries.put("report", HOPS.formatted("b.rare", 20));
    }

    @Test
    void theLeastUsedColumnGoesFirstAndEveryAnswerIsRight() {
        limitTo(0.8);
        var told = explain().shortfall().orElseThrow();
        assertTrue(told.contains("left out the column rare of "), told);

        queries.values().forEach(sql -> Hypercube.expect(spark.sql(sql)));
        assertEquals(2 * ROWS, run("hunt0").report().layoutRows());
        assertEquals(1, run("list0").singleCells());
        assertEquals(0, run("report").singleCells());
        assertEquals(Optional.of(told), Hypercube.layoutShortfall(spark));
    }

    @Test
    void aQuarterOfTheRoomStillHoldsBothCopiesOfTheKeys() {
        limitTo(0.25);
        var layout = explain();
        assertEquals(2, layout.tables().get(0).keys().size());
        assertTrue(layout.shortfall().orElseThrow().contains("the columns rare, usual of "), layout::toString);
    }

    @Test
    void theRoomThatItAsksForKeepsEverythingEvenIfTheTrimmedLayoutIsStillThere() {
        limitTo(0.8);
        queries.values().forEach(sql -> Hypercube.expect(spark.sql(sql)));
        run("hunt0");
        assertTrue(explain().isBuilt());
        var asked = Pattern.compile("(spark.hypercube.layoutScratch)=(\\d+)")
                .matcher(Hypercube.layoutShortfall(spark).orElseThrow());
        assertTrue(asked.find());

        spark.conf().set(asked.group(1), Long.parseLong(asked.group(2)) * 99 / 100);
        assertTrue(explain().shortfall().isPresent());
        spark.conf().set(asked.group(1), asked.group(2));
        assertEquals(Optional.empty(), explain().shortfall());
    }

    @Test
    void aNightForWhichNothingFitsSaysSo() {
        limitTo(0.0001);
        queries.values().forEach(sql -> Hypercube.expect(spark.sql(sql)));
        assertEquals(0, run("hunt0").reducedBlocks());
        var told = Hypercube.layoutShortfall(spark).orElseThrow();
        assertTrue(told.startsWith("There is no layout") && told.contains("layoutScratch="), told);
    }

    /** Its 20 MB of equal strings pack into nothing, but wait unpacked for their shards. Each executor has half of the disk. */
    @Test
    void rowsThatWaitNeedRoomOnlyForAWaveAndOnlyANightDoesWithoutAReserve() {
        Snapshots.define(
                spark, "t", "SELECT id AS src, id * 7 % 1000 AS dst, repeat('x', 20000) AS memo FROM range(1000)");
        assertEquals(1, wavesOn(40_000_000));
        assertTrue(wavesOn(5_000_000) > 8);
        assertFalse(define(3_000_000, false).isRight());
        assertTrue(define(10_000_000, true).isRight());
        assertFalse(define(5_000_000, true).isRight());
    }

    @Test
    void aTrimmedTableIsBuiltAgainOnlyForAClearGain() {
        var first = defineFor(5, 4, null);
        assertSame(first.tables().head(), defineFor(4, 5, first).tables().head());
        assertTrue(defineFor(1, 5, first).shortfall().get().contains("the column usual of "));
    }

    /** There is room for one of the two texts, which have so many readers. */
    private LayoutDefinition defineFor(int usual, int rare, LayoutDefinition earlier) {
        var readers = new ArrayList<>(Collections.nCopies(usual, queries.get("list0")));
        readers.addAll(Collections.nCopies(rare, queries.get("report")));
        return define(readers, 30_000_000, false, earlier).toOption().get();
    }

    private int wavesOn(long scratchBytes) {
        var definition = define(scratchBytes, false).toOption().get();
        return definition.room().wavesFor(definition.size());
    }

    private Either<String, LayoutDefinition> define(long scratchBytes, boolean spansAFault) {
        var query = "SELECT max(a.memo || b.memo) FROM t a JOIN t b ON a.dst = b.src";
        return define(List.of(query), scratchBytes, spansAFault, null);
    }

    private Either<String, LayoutDefinition> define(
            List<String> batch, long scratchBytes, boolean spansAFault, LayoutDefinition earlier) {
        var graphs = new ArrayList<ScanGraph>();
        for (String sql : batch) {
            var plan = spark.sql(sql).queryExecution().optimizedPlan();
            graphs.addAll(CollectionConverters.asJava(QueryReducer$.MODULE$.graphsOf(spark, plan)));
        }
        var joins = CollectionConverters.asScala(graphs).toSeq();
        return LayoutDesigner.define(
                spark,
                LayoutDesigner.demandOf(joins),
                LayoutDesigner.copies(spark, joins),
                new LayoutRoom(
                        new ClusterSize(2, 2, 200_000, scratchBytes), Option.empty(), Option.empty(), spansAFault),
                HypercubeSettings$.MODULE$.tuning(spark.sessionState().conf()),
                Option.apply(earlier));
    }

    private void limitTo(double part) {
        var whole = explain();
        assertEquals(Optional.empty(), whole.shortfall());
        spark.conf().set("spark.hypercube.layoutMemory", 1);
        spark.conf()
                .set("spark.hypercube.layoutScratch", (long) (whole.estimate().memoryBytes() * part));
    }

    private BatchPlan.Layout explain() {
        return Hypercube.explainBatch(spark, Maps.transformValues(queries, spark::sql), queries)
                .layout()
                .orElseThrow();
    }

    private Outcome run(String name) {
        return Outcome.of(spark, queries.get(name)).assertAnswer(Outcome.pairwise(spark, queries.get(name)));
    }
}
