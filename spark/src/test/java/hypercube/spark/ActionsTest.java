package hypercube.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.api.Named.named;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import hypercube.spark.fixes.SparkFixesExtension;
import hypercube.testing.KnownIssue;
import java.io.Serializable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.Dependency;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.rdd.DeterministicLevel;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Observation;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.SparkSessionExtensions;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.CTERelationDef$;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.ColumnarRule;
import org.apache.spark.sql.execution.FileSourceScanExec;
import org.apache.spark.sql.execution.FilterExec;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import scala.Function1;
import scala.collection.Iterator;

/** Spark reads a result's partitions twice, in part, one by one or all in one task. Each way gives every row once. */
@Tag("slow")
@Timeout(120)
class ActionsTest {
    private static final int ROWS = 3000;
    private static final List<Long> EXPECTED = LongStream.range(0, ROWS).boxed().toList();

    @TempDir
    static Path folder;

    private final SparkSession spark =
            LocalSpark.session(Map.of("spark.hypercube.workers", 12, "spark.hypercube.slices", 4));

    static Stream<Named<Function<Dataset<Row>, List<Row>>>> actions() {
        return Stream.of(
                action(
                        "collect, four times",
                        rows -> Stream.generate(rows::collectAsList)
                                .skip(3)
                                .findFirst()
                                .orElseThrow()),
                action(
                        "a few rows, then all",
                        rows -> rows.javaRDD().take(5).isEmpty()
                                ? List.of()
                                : rows.javaRDD().collect()),
                action("take", rows -> rows.takeAsList(2 * ROWS)),
                action("tail", rows -> List.of((Row[]) rows.tail(2 * ROWS))),
                action(
                        "offset",
                        rows -> rows.union(rows.sparkSession().sql("SELECT -1L"))
                                .orderBy("src")
                                .offset(1)
                                .collectAsList()),
                action("one partition at a time", rows -> {
                    var all = new ArrayList<Row>();
                    rows.toLocalIterator().forEachRemaining(all::add);
                    return all;
                }),
                action("all in one task", rows -> rows.coalesce(1).collectAsList()),
                action(
                        "zipWithIndex",
                        rows -> rows.javaRDD().zipWithIndex().keys().collect()),
                action(
                        "a union with itself",
                        rows -> rows.where("src % 2 = 0")
                                .union(rows.where("src % 2 = 1"))
                                .collectAsList()),
                action("an RDD's union with itself", rows -> {
                    var rdd = rows.javaRDD();
                    return rdd.filter(row -> row.getLong(0) % 2 == 0)
                            .union(rdd.filter(row -> row.getLong(0) % 2 == 1))
                            .collect();
                }),
                action("an RDD's union with itself, as a table", rows -> {
                    var rdd = rows.javaRDD();
                    var both = rdd.filter(row -> row.getLong(0) % 2 == 0)
                            .union(rdd.filter(row -> row.getLong(0) % 2 == 1));
                    return rows.sparkSession()
                            .createDataFrame(both, rows.schema())
                            .collectAsList();
                }),
                action(
                        "a product by Spark",
                        rows -> rows.crossJoin(
                                        rows.sparkSession().range(0, 4, 1, 4).hint("shuffle_replicate_nl"))
                                .where("id = src % 4 OR id > src + 9")
                                .collectAsList()),
                action(
                        "an outer join that reads one side twice",
                        rows -> rows.sparkSession()
                                .range(2)
                                .hint("broadcast")
                                .join(rows, expr("id > src + 9"), "full")
                                .where("src + coalesce(id, 0) >= 0 OR id > 9")
                                .select("src")
                                .collectAsList()),
                action(
                        "random splits",
                        rows -> Stream.of(rows.randomSplit(new double[] {1, 1}, 7))
                                .flatMap(part -> part.collectAsList().stream())
                                .toList()),
                action(
                        "random splits of an RDD",
                        rows -> Stream.of(rows.javaRDD().randomSplit(new double[] {1, 1}, 7))
                                .flatMap(part -> part.collect().stream())
                                .toList()),
                action(
                        "by ranges",
                        rows -> rows.repartitionByRange(5, col("src")).collectAsList()),
                action("a checkpoint", rows -> rows.localCheckpoint().collectAsList()),
                action("a cache, read in part first", rows -> {
                    try {
                        rows.cache().first();
                        return rows.select("src").collectAsList();
                    } finally {
                        rows.unpersist(true);
                    }
                }),
                action("partitioned files", rows -> {
                    rows.withColumn("part", expr("src % 3"))
                            .write()
                            .partitionBy("part")
                            .parquet(folder + "/out");
                    return rows.sparkSession().read().parquet(folder + "/out").collectAsList();
                }));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("actions")
    void givesEveryRowOnce(Function<Dataset<Row>, List<Row>> action) {
        var triangles = spark.sql("""
                WITH e AS (SELECT id AS src, id - id %% 3 + (id + 1) %% 3 AS dst FROM range(%d))
                SELECT a.src FROM e a JOIN e b ON b.src = a.dst JOIN e c ON c.src = b.dst AND c.dst = a.src""".formatted(ROWS));
        var found = action.apply(triangles).stream()
                .map(row -> row.getLong(0))
                .sorted()
                .toList();
        assertEquals(ROWS, found.size());
        assertTrue(EXPECTED.equals(found));
    }

    /** A job over a query's RDD is no SQL execution, so Spark does not hand the session's settings to its tasks. */
    @ParameterizedTest
    @ValueSource(strings = {"a.id", "a.id + b.id"})
    void aQuerysRddKeepsTheSessionsSettings(String value) {
        spark.conf().set("spark.sql.legacy.timeParserPolicy", "LEGACY");
        spark.conf().set("spark.sql.ansi.enabled", false);
        var sql =
                "SELECT a.id FROM range(100) a JOIN range(100) b USING (id) WHERE unix_date(to_date(concat(%s + 2000, '-01-01 and more'), 'yyyy-MM-dd')) > 0";
        Supplier<Long> count = () -> spark.sql(sql.formatted(value)).javaRDD().count();
        assertEquals(100, Outcome.withoutEngine(spark, count));
        assertEquals(100, count.get());
    }

    /** Two readings differ in their order only by chance, so this asks for the one order that every reading can have. */
    @Test
    void anRddsRandomSplitReadsSortedPartitions() {
        var joined = spark.sql(
                "SELECT hash(a.id), map(1, b.id) FROM range(3000) a JOIN range(3000) b ON a.id = 2999 - b.id");
        var ids = joined.javaRDD().map(row -> row.<Integer, Long>getJavaMap(1).get(1));
        var partitions = ids.randomSplit(new double[] {1}, 7)[0].glom().collect();
        assertEquals(ROWS, partitions.stream().mapToInt(List::size).sum());
        for (var partition : partitions) {
            assertTrue(partition.stream()
                    .sorted(Comparator.reverseOrder())
                    .toList()
                    .equals(partition));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT DISTINCT hash(a.id) FROM %s",
                "SELECT /*+ REPARTITION(3) */ hash(a.id) FROM %s",
                "SELECT hash(a.id), rand() FROM %s GROUP BY 1",
                "SELECT hash(a.id) FROM %1$s GROUP BY 1 UNION ALL SELECT hash(b.id, 1) FROM %1$s GROUP BY 1"
            })
    void soDoesOneAboveAShuffleOfSparks(String sql) {
        for (boolean isAdaptive : List.of(true, false)) {
            spark.conf().set("spark.sql.adaptive.enabled", isAdaptive);
            for (var partition : partitionsOfASplit(sql, row -> row.getInt(0))) {
                assertTrue(Ordering.natural().isOrdered(partition), "Rows are drawn in the order of their arrival");
            }
        }
    }

    @Test
    void soDoesOneOfAQueryWithoutAJoin() {
        for (var partition : partitionsOfASplit("SELECT DISTINCT hash(id) FROM range(3000)", row -> row.getInt(0))) {
            assertTrue(Ordering.natural().isOrdered(partition), "Rows are drawn in the order of their arrival");
        }
    }

    @Test
    void soDoesOneAboveAShuffleOfACachedJoin() {
        var joined = spark.sql("SELECT hash(a.id, 5) AS h FROM range(3000) a JOIN range(3000) b ON a.id = b.id");
        joined.cache().createOrReplaceTempView("cached_join");
        try {
            for (var partition :
                    partitionsOfASplit("SELECT /*+ REPARTITION(2, h) */ h FROM cached_join", row -> row.getInt(0))) {
                assertTrue(Ordering.natural().isOrdered(partition), "Rows are drawn in the order of their arrival");
            }
        } finally {
            joined.unpersist(true);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void soDoesOneAboveAShuffleOfACheckpointedJoin(boolean isEager) {
        spark.sql("SELECT hash(a.id) AS h FROM range(3000) a JOIN range(3000) b ON a.id = b.id")
                .localCheckpoint(isEager)
                .createOrReplaceTempView("saved_join");
        for (var partition : partitionsOfASplit("SELECT DISTINCT h FROM saved_join", row -> row.getInt(0))) {
            assertTrue(Ordering.natural().isOrdered(partition), "Rows are drawn in the order of their arrival");
        }
    }

    @Test
    void anRddsRandomSplitCollectsAListInOneOrder() {
        var sql = "SELECT explode(collect_list(h)) FROM (SELECT /*+ REPARTITION(1) */ hash(a.id) AS h FROM %s)";
        var values = partitionsOfASplit(sql, row -> row.getInt(0)).get(0);
        assertEquals(ROWS, values.size());
        assertTrue(Ordering.natural().isOrdered(values), "Rows are collected in the order of their arrival");
    }

    /** PySpark takes the RDD of the DataFrame's own plan, whose last LIMIT has a shuffle inside it. */
    @Test
    void pySparksRandomSplitSortsWhatALimitHasGathered() {
        var context = spark.sparkContext();
        context.conf().set("spark.serializer.objectStreamReset", "100");
        try {
            var rows = spark.sql("""
                    SELECT * FROM (SELECT /*+ REPARTITION(4, id) */ a.id FROM range(3000) a JOIN range(3000) b ON a.id = b.id)
                    LIMIT 2000""");
            assertEquals(2000, rows.collectAsList().size());
            var sortersBytes = rows.queryExecution()
                    .toRdd()
                    .toJavaRDD()
                    .map(row -> TaskContext.get().taskMemoryManager().getMemoryConsumptionForThisTask());
            var sorted = sortersBytes.randomSplit(new double[] {1}, 7)[0].filter(bytes -> bytes > 0);
            assertEquals(2000, sorted.count(), "Rows are drawn in the order of their arrival");
        } finally {
            context.conf().remove("spark.serializer.objectStreamReset");
        }
    }

    /** The rows come in another order for each split, as a block's may. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT id FROM mixed LIMIT 500; 0; 500
            SELECT id FROM mixed LIMIT 500 OFFSET 100; 100; 600
            SELECT id FROM mixed OFFSET 100; 100; 1000
            SELECT hash(now(), id), id FROM mixed LIMIT 500; 0; 500
            SELECT id FROM mixed UNION ALL SELECT id FROM range(2000, 3000) LIMIT 500; 0; 500
            WITH w AS (SELECT id FROM mixed ORDER BY id DIV 400 DESC) SELECT id FROM w LIMIT 100; 800; 900
            SELECT id FROM (SELECT id FROM mixed LIMIT 500) JOIN range(1000) USING (id); 0; 500
            """)
    void randomSplitsOfALimitCountTheSameRows(String sql, int from, int to) {
        defineMixedJoin();
        assertTrue(EXPECTED.subList(from, to).equals(idsOfSplits(sql)), "The splits lose or repeat rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"TABLESAMPLE (50 PERCENT) REPEATABLE (1)", "WHERE rand(1) < 0.5", "ORDER BY rand(1) LIMIT 500"})
    void randomSplitsOfASampleDrawTheSameRows(String sample) {
        defineMixedJoin();
        var anywhere = udf((UDF1<Long, Double>) id -> Math.random(), DataTypes.DoubleType);
        spark.table("mixed").repartition(2, anywhere.apply(col("id"))).createOrReplaceTempView("dealt");
        var ids = idsOfSplits("SELECT id FROM dealt " + sample);
        assertEquals(500, ids.size(), 100);
        assertTrue(Ordering.natural().isStrictlyOrdered(ids), "The splits repeat rows");
    }

    @Test
    void randomSplitsOfALimitKeepTheOrderOfACheckpoint() {
        spark.sql("SELECT a.id FROM range(1000) a JOIN range(1000) b ON a.id = b.id ORDER BY -a.id")
                .localCheckpoint()
                .createOrReplaceTempView("saved");
        assertEquals(EXPECTED.subList(990, 1000), idsOfSplits("SELECT id FROM saved LIMIT 10"));
    }

    @Test
    @KnownIssue(name = "random-split-fails-after-loss", failsWith = "[WORKERS_LOST] The rows of a randomSplit")
    void anRddsRandomSplitOutlastsTheLossOfWhatALimitHasKept() {
        assertDoesNotThrow(() -> splitAcrossALoss(500));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM %s ORDER BY -id",
                "SELECT id FROM %s GROUP BY id",
                "SELECT id FROM %s ORDER BY id + 1 LIMIT 499"
            })
    void anRddsRandomSplitLimitsTheSameRowsBelowASortOrAGrouping(String sql) {
        defineMixedJoin();
        var rows = spark.sql(sql.formatted("(FROM range(2000, 3000) UNION ALL FROM mixed LIMIT 500)"));
        var kept = rows.javaRDD()
                .map(row -> row.getLong(0))
                .randomSplit(new double[] {1}, 7)[0]
                .collect();
        assertTrue(Collections.max(kept) < 1000, "The limit takes rows in the order of their arrival");
    }

    @Test
    void theSplitOfACachedRddOutlastsTheLossOfItsBlocks() {
        var joined = spark.sql("SELECT hash(a.id), b.id FROM range(3000) a JOIN range(3000) b ON a.id = b.id");
        var cached = joined.javaRDD().map(row -> row.getLong(1)).cache();
        assertEquals(ROWS, cached.count());
        var parts = cached.randomSplit(new double[] {1, 1}, 7);
        var first = parts[0].collect();
        SparkEnv.get().blockManager().master().removeRdd(cached.id(), true);
        var second = parts[1].collect();
        cached.unpersist(true);
        assertTrue(Collections.disjoint(first, second), "The splits repeat rows");
    }

    @Test
    void soDoesThatOfACachedDataFrame() {
        splitAcrossARefill("SELECT id FROM mixed");
    }

    @Test
    void aSortedCacheKeepsItsOrderAndFailsASplitIfItsTiesComeOtherwise() {
        splitAcrossARefill("SELECT id FROM mixed ORDER BY hash(id)");
        var failure = assertThrows(Exception.class, () -> splitAcrossARefill("SELECT id FROM mixed SORT BY id % 2"));
        assertTrue(failure.getMessage().contains("[WORKERS_LOST] The rows of a randomSplit"), failure::toString);
    }

    private void splitAcrossARefill(String sql) {
        defineMixedJoin();
        var context = JavaSparkContext.fromSparkContext(spark.sparkContext());
        var others = List.copyOf(context.getPersistentRDDs().keySet());
        var cached = spark.sql(sql).cache();
        try {
            assertEquals(1000, cached.count());
            var parts = cached.javaRDD().map(row -> row.getLong(0)).randomSplit(new double[] {1, 1}, 7);
            var ids = new ArrayList<>(parts[0].collect());
            var lost = new ArrayList<>(context.getPersistentRDDs().keySet());
            lost.removeAll(others);
            assertEquals(1, lost.size());
            SparkEnv.get().blockManager().master().removeRdd(lost.get(0), true);
            ids.addAll(parts[1].collect());
            Collections.sort(ids);
            assertTrue(EXPECTED.subList(0, 1000).equals(ids), "The splits lose or repeat rows");
        } finally {
            cached.unpersist(true);
        }
    }

    @Test
    void theSplitOfACheckpointedRddHasEachRowOnce() {
        spark.sparkContext().setCheckpointDir(folder.resolve("checkpoints").toString());
        var joined = spark.sql("SELECT hash(a.id), b.id FROM range(3000) a JOIN range(3000) b ON a.id = b.id");
        var saved = joined.javaRDD().map(row -> row.getLong(1));
        saved.checkpoint();
        var parts = saved.randomSplit(new double[] {1, 1}, 7);
        var first = parts[0].collect();
        assertTrue(saved.isCheckpointed());
        assertTrue(Collections.disjoint(first, parts[1].collect()), "The splits repeat rows");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, h FROM joined",
                "SELECT id FROM joined GROUP BY id",
                "SELECT /*+ REPARTITION(3) */ id FROM joined",
                "SELECT id FROM joined SORT BY id % 2"
            })
    void soHasThatOfADataFrameWhoseCheckpointItsFirstPartWrites(String sql) {
        spark.sparkContext().setCheckpointDir(folder.resolve("checkpoints").toString());
        String joined =
                "WITH joined AS (SELECT hash(a.id) AS h, b.id FROM range(3000) a JOIN range(3000) b ON a.id = b.id) ";
        var saved = spark.sql(joined + sql).checkpoint(false);
        var parts = saved.javaRDD().map(row -> row.getLong(0)).randomSplit(new double[] {1, 1}, 7);
        var ids = new ArrayList<>(parts[0].collect());
        ids.addAll(parts[1].collect());
        assertEquals(3000, ids.size());
        assertEquals(3000, ids.stream().distinct().count(), "The splits repeat rows");
    }

    @Test
    void itsPartsNeverComeFromTwoChoices() {
        var failure = assertThrows(Exception.class, () -> splitAcrossALoss(500));
        assertTrue(failure.getMessage().contains("[WORKERS_LOST] The rows of a randomSplit"), failure::toString);
    }

    @Test
    void itGoesOnIfTheLimitKeepsTheSameRows() {
        splitAcrossALoss(1001);
    }

    private void splitAcrossALoss(int limit) {
        defineMixedJoin();
        var kept = spark.sql("FROM mixed UNION ALL FROM range(2000, 2001) LIMIT " + limit)
                .javaRDD();
        var parts = kept.map(row -> row.getLong(0)).randomSplit(new double[] {1, 1}, 7);
        var first = parts[0].collect();
        var outputs = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
        Dependency<?> input = kept.rdd().dependencies().head();
        while (!(input instanceof ShuffleDependency<?, ?, ?> gathering)) {
            input = input.rdd().dependencies().head();
        }
        outputs.unregisterAllMapAndMergeOutput(gathering.shuffleId());
        assertTrue(Collections.disjoint(first, parts[1].collect()), "The splits repeat rows");
    }

    @Test
    @KnownIssue(name = "barrier-over-join-fails", failsWith = "BarrierJobUnsupportedRDDChainException")
    void aBarrierStageReadsAJoinsRdd() {
        spark.conf().set("spark.hypercube.workers", 2);
        var rows = spark.sql("SELECT a.id FROM range(0, 1000, 1, 7) a JOIN range(1000) b ON a.id = b.id")
                .rdd();
        var together = rows.barrier()
                .mapPartitions(
                        (Function1<Iterator<Row>, Iterator<Row>> & Serializable) all -> all,
                        false,
                        rows.elementClassTag());
        assertEquals(1000, assertDoesNotThrow(together::count));
    }

    private void defineMixedJoin() {
        mixed(spark.sql("SELECT a.id FROM range(1000) a JOIN range(1000) b ON a.id = b.id"))
                .createOrReplaceTempView("mixed");
    }

    private static Dataset<Row> mixed(Dataset<Row> rows) {
        return rows.repartition(1)
                .mapPartitions(
                        (MapPartitionsFunction<Row, Row>) all -> {
                            var shuffled = Lists.newArrayList(all);
                            Collections.shuffle(shuffled);
                            return shuffled.iterator();
                        },
                        Encoders.row(rows.schema()));
    }

    private List<Long> idsOfSplits(String sql) {
        return Stream.of(spark.sql(sql).randomSplit(new double[] {1, 1}, 7))
                .flatMap(part -> part.collectAsList().stream())
                .map(row -> row.<Long>getAs("id"))
                .sorted()
                .toList();
    }

    /** The last digits of such a sum depend on the order of its terms. */
    @Test
    void anRddsRandomSplitGoesByTheGroupsKeyAndNotByItsSum() {
        var sql = "SELECT sum(-0.1D * b.id), a.id FROM %s GROUP BY a.id";
        for (var partition : partitionsOfASplit(sql, row -> row.getLong(1))) {
            assertTrue(Ordering.natural().isOrdered(partition));
        }
    }

    @ParameterizedTest
    @CsvSource({"'', 0, 3000", "LIMIT 1500, 0, 1500", "OFFSET 500, 500, 3000"})
    void anRddsRandomSplitKeepsTheQuerysOrderAndBreaksItsTies(String cut, int from, int to) {
        var sql = "SELECT id FROM (SELECT DISTINCT a.id FROM %s) ORDER BY id %% 3 DESC " + cut;
        var found = partitionsOfASplit(sql, row -> row.getLong(0)).stream().flatMap(List::stream);
        var expected = EXPECTED.stream().sorted(Comparator.comparing(id -> -(id % 3)));
        assertTrue(expected.toList().subList(from, to).equals(found.toList()));
    }

    private <T> List<List<T>> partitionsOfASplit(
            String sql, org.apache.spark.api.java.function.Function<Row, T> value) {
        var rows = spark.sql(sql.formatted("range(3000) a JOIN range(3000) b ON a.id = b.id"));
        return rows.javaRDD()
                .map(value)
                .randomSplit(new double[] {1}, 7)[0]
                .glom()
                .collect();
    }

    @Test
    void randomSplitsOfAJoinThatIsComputedOnceGiveEveryRowOnce() {
        spark.conf().set("spark.hypercube.slices", 16);
        var rows = spark.sql("""
                WITH w AS (SELECT a.id FROM range(%d) a JOIN (SELECT id FROM range(100000) LIMIT 99999) b ON a.id = b.id)
                SELECT id FROM w WHERE id >= (SELECT min(id) FROM w)""".formatted(ROWS));
        var found = Stream.of(rows.randomSplit(new double[] {1, 1}, 7))
                .flatMap(part -> part.collectAsList().stream())
                .map(row -> row.getLong(0))
                .sorted();
        assertTrue(EXPECTED.equals(found.toList()));
    }

    /** The rows come in another order for each split, as a block's may. */
    @Test
    void randomSplitsOfRowsThatDifferOnlyInAMapGiveEveryRowOnce() {
        var rows = mixed(spark.sql(
                "SELECT a.id % 3 AS k, map('id', a.id) AS m FROM range(1000) a JOIN range(1000) b ON a.id = b.id"));
        var found = Stream.of(rows.randomSplit(new double[] {1, 1}, 7))
                .flatMap(part -> part.collectAsList().stream())
                .map(row -> row.<String, Long>getJavaMap(1).get("id"))
                .sorted();
        assertTrue(EXPECTED.subList(0, 1000).equals(found.toList()));
    }

    @Test
    void randomSplitsGiveEveryRowOnceIfOneOfThemDropsAMap() {
        var splits = spark.sql("""
                        SELECT a.id % 3 AS k, map('x', hash(a.id, b.id)) AS other, map('id', a.id) AS m
                        FROM range(1000) a JOIN range(1000) b ON a.id = b.id JOIN range(1000) c ON b.id = c.id""").randomSplit(new double[] {1, 1}, 7);
        var found = Stream.of(splits[0].select("m"), splits[1].select("m", "other"))
                .flatMap(part -> part.collectAsList().stream())
                .map(row -> row.<String, Long>getJavaMap(0).get("id"))
                .sorted();
        assertTrue(EXPECTED.subList(0, 1000).equals(found.toList()));
    }

    /** Each split reads the clock anew. */
    @Test
    void randomSplitsDoNotGoByAMapOrAnAggregateThatChanges() {
        assertSplitOnce(
                "SELECT a.id, map('at', current_timestamp()) FROM range(1000) a JOIN range(1000) b ON a.id = b.id");
        assertSplitOnce("""
                SELECT a.id, unix_micros(current_timestamp()) - max(b.id)
                FROM range(1000) a JOIN range(1000) b ON a.id = b.id GROUP BY a.id""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.id, unix_micros(current_timestamp()) - b.id FROM %s",
                "SELECT a.id, current_timestamp() FROM %s",
                "SELECT date_format(now(), 'ssSSSSSS'), a.id FROM %s",
                "SELECT rand() AS r, a.id FROM %s",
                "SELECT named_struct('id', a.id, 'at', now()) AS s FROM %s",
                "WITH w AS (SELECT a.id, uuid() AS u FROM %s) SELECT u, id FROM w",
                "SELECT 0L AS age, 0L AS id UNION ALL SELECT unix_micros(now()) - b.id, a.id FROM %s WHERE a.id > 0",
                "SELECT explode(array(hash(now(), b.id))) AS h, a.id FROM %s",
                "SELECT a.id, b.id + (SELECT unix_micros(CAST('now' AS TIMESTAMP)) - max(id) FROM range(2)) FROM %s"
            })
    void norByAnyOtherColumnThatChanges(String sql) {
        assertSplitOnce(sql.formatted("range(1000) a JOIN range(1000) b ON a.id = b.id"));
    }

    /** A remote client's text is parsed again for each split. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT a.id, unix_micros(TIMESTAMP 'now') - b.id FROM %s",
                "SELECT a.id, '${system:java.home}', unix_micros(TIMESTAMP /* at once */ r'now') - b.id FROM %s",
                "SELECT a.id, v.at - b.id FROM %s, VALUES (unix_micros(TIMESTAMP 'now')) v(at)",
                "SELECT a.id, unix_micros(v.at) - b.id FROM %s JOIN VALUES (0, TIMESTAMP 'now'), (1, TIMESTAMP 'now') v(k, at) ON k = b.id %% 2"
            })
    void norByAClockThatTheParserReads(String sql) {
        var text = sql.formatted("range(1000) a JOIN range(1000) b ON a.id = b.id");
        assertEachIdOnce(Stream.of(0, 1).map(part -> spark.sql(text).randomSplit(new double[] {1, 1}, 7)[part]));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            DATE 'today'              | 1
            CAST('tomorrow' AS DATE)  | 1
            DATE '2020-01-01'         | 2
            """)
    void aSplitIsSpreadByADayOnlyIfThatStays(String day, int partitions) {
        var sql = "SELECT date_add(%s, int(a.id)) FROM range(1000) a JOIN range(1000) b ON a.id = b.id".formatted(day);
        var split = spark.sql(sql).randomSplit(new double[] {1, 1}, 7)[0];
        assertEquals(partitions, Math.min(2, split.rdd().getNumPartitions()));
    }

    @Test
    void aRandomSplitStaysSpreadBesideAColumnThatChanges() {
        var split = spark.sql("""
                WITH w AS (SELECT a.id + 1 AS n, rand() AS r FROM range(1000) a JOIN range(1000) b ON a.id = b.id)
                SELECT r, n FROM w""").randomSplit(new double[] {1, 1}, 7)[0];
        assertTrue(split.rdd().getNumPartitions() > 1);
    }

    private void assertSplitOnce(String sql) {
        assertEachIdOnce(Stream.of(spark.sql(sql).randomSplit(new double[] {1, 1}, 7)));
    }

    private void assertEachIdOnce(Stream<Dataset<Row>> splits) {
        var found = splits.flatMap(part -> part.collectAsList().stream())
                .map(row -> (row.get(0) instanceof Row fields ? fields : row).<Long>getAs("id"))
                .sorted();
        assertTrue(EXPECTED.subList(0, 1000).equals(found.toList()), "The splits lose or repeat rows");
    }

    /** A gateway gives each request a scope, and the cache outlives the first. */
    @Test
    void aCacheThatOneScopeHasBegunToFillCanBeFinishedInTheNext() throws InterruptedException {
        var twice = spark.sql("""
                WITH top AS (SELECT id FROM range(1000) ORDER BY id % 7, id LIMIT 10)
                SELECT * FROM top UNION ALL SELECT * FROM top""").cache();
        try (var scope = Hypercube.scope(spark)) {
            assertEquals(1, twice.takeAsList(1).size());
        }
        // Releases run in the background.
        Thread.sleep(1000);
        try (var scope = Hypercube.scope(spark)) {
            assertEquals(20, twice.count());
        } finally {
            twice.unpersist(true);
        }
    }

    @Test
    void aFunctionIsNotCalledOnTheNullsThatAFilterKeepsFromIt() {
        spark.udf().register("shout", udf((UDF1<String, String>) String::toUpperCase, DataTypes.StringType));
        spark.sql("SELECT id, if(id = 1, 'ada', NULL) AS name FROM range(3)")
                .localCheckpoint()
                .createOrReplaceTempView("names");
        Outcome.of(spark, """
                SELECT count(*) FROM names a JOIN range(3) b ON a.id = b.id
                WHERE name IS NOT NULL AND shout(name) = 'ADA'""").assertAnswer(new Answer(List.of("1"))).assertOneRound();
    }

    @Test
    void aDeepStackOfComputedColumnsIsNotLaidFlat() {
        UnaryOperator<Dataset<Row>> stacked = rows -> {
            for (int step = 0; step < 30; step++) {
                rows = rows.withColumn("c", expr("CASE WHEN c = %d THEN c + 100 ELSE c END".formatted(step)));
            }
            return rows;
        };
        var joined = stacked.apply(spark.range(3).withColumn("c", col("id"))).join(spark.range(2), "id");
        var all = stacked.apply(joined).join(spark.range(1, 9), "id");
        assertEquals(new Answer(List.of("1 | 101")), Answer.of(all));
    }

    /** The definitions get the numbers 1 to 3 in a JVM's second query, and are renumbered 0 to 2. */
    @Test
    void aNestedWithReadsItsOwnDefinitionInAJvmsFirstQueries() {
        CTERelationDef$.MODULE$.curId().set(1);
        new SparkFixesExtension().apply(new SparkSessionExtensions());
        var query =
                "WITH x AS (SELECT 1 v), y AS (SELECT 2 v) SELECT (WITH z AS (SELECT * FROM y) SELECT max(v) FROM z), v FROM x";
        assertEquals(List.of("2 | 1"), Answer.of(spark.sql(query)).rows());
    }

    @Test
    void aDataFrameWithASharedWithMayBeUsedTwice() {
        var top =
                spark.sql("WITH top AS (SELECT id, -id AS minus FROM range(9) ORDER BY id LIMIT 3) SELECT * FROM top");
        var pairs = top.as("p").join(top.as("q"), expr("p.id = -q.minus")).selectExpr("sum(p.id)");
        assertEquals(List.of("3"), Answer.of(pairs).rows());
    }

    @Test
    void aBlockThatFeedsAnotherRunsOnceForAnRdd() {
        try (var watch = Hypercube.watch(spark, estimate -> {})) {
            var rows = spark.sql(
                    "SELECT * FROM (SELECT id FROM range(9) JOIN range(9) USING (id) UNION ALL SELECT 1) JOIN range(9) USING (id)");
            assertEquals(10, rows.javaRDD().collect().size());
            assertEquals(watch.report().estimate().blockRows(), watch.report().shuffledRows());
        }
    }

    @Test
    void aCacheOfTwinsServesLaterQueries() {
        var numbered = spark.sql("SELECT id, rand() AS drawn FROM range(9) JOIN range(9) USING (id)");
        var pairs = numbered.as("p").join(numbered.as("q"), "drawn").cache();
        try {
            var later = pairs.groupBy().count().queryExecution().optimizedPlan();
            assertTrue(later.toString().contains("InMemoryRelation"), later::toString);
        } finally {
            pairs.unpersist();
        }
    }

    @Test
    void anObservedInputReportsItsMetrics() throws InterruptedException {
        var observation = new Observation();
        spark.range(100)
                .observe(observation, expr("count(*) AS seen"))
                .join(spark.range(10), "id")
                .collectAsList();
        assertEquals(Map.of("seen", 100L), observation.getAsJava());
    }

    /** Spark deals an RDD's rows out by their position, and after a loss must know that they may come in another order. */
    @Test
    void aJoinsRddDoesNotClaimAFixedOrder() {
        var rows = spark.sql("SELECT id FROM range(9) JOIN range(9) USING (id)").rdd();
        assertEquals(DeterministicLevel.UNORDERED(), rows.outputDeterministicLevel());
    }

    @ParameterizedTest
    @ValueSource(strings = {"parquet", ""})
    void twoListingsOfOneFolderAreTwoInputs(String firstApiSources) {
        spark.conf().set("spark.sql.sources.useV1SourceList", firstApiSources);
        var growing = folder + "/growing" + firstApiSources;
        spark.range(10).write().parquet(growing);
        var earlier = spark.read().parquet(growing).as("e");
        assertEquals(10, earlier.count());
        spark.range(10, 20).write().mode("append").parquet(growing);
        var later = spark.read().parquet(growing).as("l");
        assertEquals(10, earlier.join(later, expr("l.id = e.id + 1")).count());
        assertEquals(10, later.join(earlier, expr("l.id = e.id + 1")).count());
    }

    /** Delta Lake hides deleted rows in this way. */
    @Test
    void aFilterThatAnotherExtensionPutsOnAScanIsApplied() {
        var extensions = new SparkSessionExtensions();
        new HypercubeExtension().apply(extensions);
        extensions.injectColumnar(session -> new ColumnarRule() {
            @Override
            public Rule<SparkPlan> preColumnarTransitions() {
                return new HideRowsFromTen();
            }
        });
        var extended = LocalSpark.sessionWith(extensions, spark);
        extended.range(100).write().parquet(folder + "/hidden");
        var rows = extended.read().parquet(folder + "/hidden");
        var pairs = rows.as("a").join(rows.as("b"), expr("b.id = a.id + 1"));
        assertEquals(9, pairs.count());
        assertEquals(7, pairs.where("a.id > 1 AND b.id > 1").count());
    }

    private static final class HideRowsFromTen extends Rule<SparkPlan> {
        @Override
        public SparkPlan apply(SparkPlan plan) {
            return plan instanceof FileSourceScanExec
                    ? new FilterExec(new LessThan(plan.output().head(), new Literal(10L, DataTypes.LongType)), plan)
                    : plan.mapChildren(this::apply);
        }
    }

    @Test
    void aRowThatIsJoinedStillKnowsItsFile() {
        spark.range(3).write().parquet(folder + "/named");
        var joined = spark.read().parquet(folder + "/named").join(spark.range(2), "id");
        assertEquals(2, joined.where("input_file_name() LIKE '%parquet'").count());
    }

    private static Named<Function<Dataset<Row>, List<Row>>> action(
            String name, Function<Dataset<Row>, List<Row>> read) {
        return named(name, read);
    }

    /** The second run maps its splits again, as a run that has lost an executor does, and needs the filter for it. */
    @Test
    void aBroadcastKeyFilterOutlivesACollection() throws InterruptedException {
        var pruned = LocalSpark.session(Map.of("spark.hypercube.eager", true))
                .sql("SELECT a.id FROM range(60000) a JOIN range(200000) b ON b.id = 3 * a.id");
        assertEquals(60_000, pruned.collectAsList().size());
        for (int collection = 0; collection < 3; collection++) {
            System.gc();
            Thread.sleep(300);
        }
        assertEquals(60_000, pruned.collectAsList().size());
    }
}
