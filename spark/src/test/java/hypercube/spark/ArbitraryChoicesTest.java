package hypercube.spark;

import static org.apache.spark.sql.functions.udf;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.google.common.collect.Sets;
import hypercube.spark.logical.Repeatability;
import hypercube.testing.KnownIssue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.apache.spark.MapOutputTrackerMaster;
import org.apache.spark.ShuffleDependency;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.rdd.RDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.execution.command.DDLUtils;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.RDDBlockId;
import org.apache.spark.util.TaskCompletionListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import scala.jdk.javaapi.CollectionConverters;

/**
 * On several executors, rows leave a shuffle in no fixed order. SQL lets that order decide some things, such as which of
 * several tied rows a LIMIT keeps. A block must not make such a choice more often than Spark does, and nothing else
 * may depend on the order.
 */
@Tag("slow")
@Timeout(600)
class ArbitraryChoicesTest {
    private static final String TOP = "SELECT id FROM acc ORDER BY risk DESC LIMIT 100";
    private static SparkSession spark;

    @TempDir
    static Path folder;

    @BeforeAll
    static void startExecutors() throws IOException {
        spark = LocalSpark.cluster(4, 2, 1024, Map.of());
        spark.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        var accounts = folder.resolve("acc").toString();
        spark.sql("SELECT id, pmod(hash(id), 7) AS risk, 'p' || id AS pad FROM range(0, 200000, 1, 16)")
                .write()
                .parquet(accounts);
        spark.read().parquet(accounts).createOrReplaceTempView("acc");
        spark.sql(
                "CREATE TEMP VIEW w AS SELECT id, id AS src, (id + 1) % 5000 AS dst, id AS amount FROM range(0, 5000, 1, 8)");
    }

    @AfterAll
    static void stopExecutors() {
        spark.stop();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), max(b.risk) FROM acc a JOIN acc b ON b.id = a.id WHERE a.id IN (%s) AND a.pad <> ''",
                "SELECT 100 * count(*), max(b.risk) FROM acc a JOIN acc b ON b.id = a.id"
                        + " WHERE a.id = (SELECT max(id) FROM (%s)) AND a.pad <> ''",
                "SELECT count_if((SELECT count(*) FROM range(3) r WHERE r.id - 3 < o.id) = 3), max(risk)"
                        + " FROM (SELECT * FROM acc ORDER BY risk DESC LIMIT 100) o",
                "SELECT count(pad), max(risk) FROM (SELECT a.* FROM acc a JOIN acc b USING (id) ORDER BY a.risk DESC LIMIT 100) o"
                        + " WHERE EXISTS (SELECT 1 FROM range(3) r WHERE r.id - 3 < o.id HAVING count(*) = 3)",
                "WITH c AS (SELECT *, row_number() OVER (PARTITION BY id %% 100 ORDER BY risk DESC) AS n FROM acc)"
                        + " SELECT count_if((SELECT count(*) FROM range(3) r WHERE r.id - 3 < o.id) = 3), max(risk)"
                        + " FROM c o WHERE n = 1",
                "SELECT count(nullif(a.pad, '')), max(risk) FROM (SELECT * FROM acc ORDER BY risk DESC LIMIT 100) a,"
                        + " LATERAL (SELECT max(r.id) AS m FROM range(3) r WHERE r.id <= a.id) WHERE m >= 0",
                "SELECT count(*), max(risk) FROM range(2) o,"
                        + " LATERAL (SELECT id, risk FROM acc WHERE id %% 2 = o.id ORDER BY risk DESC LIMIT 50) a,"
                        + " LATERAL (SELECT max(r.id) AS m FROM range(3) r WHERE r.id <= a.id) WHERE m >= 0",
                "WITH c AS (SELECT id, risk, row_number() OVER (PARTITION BY id ORDER BY risk) AS n FROM acc)"
                        + " SELECT sum(a.n), max(b.risk) FROM c a JOIN c b USING (id) WHERE id IN (%s)",
                "SELECT count(hops[0].risk), 6 FROM rings(TABLE(SELECT id AS src, id ^ 1 AS dst, id DIV 2 AS risk FROM acc"
                        + " WHERE id IN (SELECT explode(array(2 * id, 2 * id + 1)) FROM (SELECT id FROM acc WHERE id < 100000"
                        + " ORDER BY risk LIMIT 100))), 'src', 'dst', 2)",
                "WITH top AS (%s) SELECT count(*), max(b.risk) FROM acc a JOIN acc b ON b.id = a.id + 0"
                        + " WHERE a.id IN (SELECT id FROM top) AND b.id IN (SELECT id FROM top)",
                "WITH top AS (SELECT id FROM acc a JOIN acc b USING (id) GROUP BY id ORDER BY count(*) LIMIT 100)"
                        + " SELECT count(*), 6 FROM acc a JOIN acc b ON b.pad = a.pad"
                        + " WHERE a.id IN (SELECT id FROM top) AND b.id IN (SELECT id FROM top)",
                "WITH top AS (%s) SELECT count(DISTINCT id), max(risk) FROM (SELECT id, risk FROM top JOIN acc USING (id)"
                        + " UNION ALL SELECT id, length(pad) %% 6 FROM top JOIN acc USING (id))"
            })
    void aLimitThroughTiesChoosesOnceHoweverOftenItIsRead(String query) {
        for (int run = 0; run < 2; run++) {
            Outcome.of(spark, query.formatted(TOP)).assertAnswer(new Answer(List.of("100 | 6")));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"x DESC, i, j LIMIT 2", "x LIMIT 9 OFFSET 4998", "x OFFSET 4998"})
    void theFirstRowsOfASortSurviveTheProjectionsAboveIt(String cut) {
        var query = spark.sql("""
                WITH top AS (SELECT a.id i, b.id j, a.amount x, b.amount y FROM w a JOIN w b ON b.src = a.dst ORDER BY %s)
                SELECT i, j, x, x - y BETWEEN 0 AND 100 AS near FROM top""".formatted(cut));
        var expected = new Answer(List.of("4999 | 0 | 4999 | false", "4998 | 4999 | 4998 | false"));
        var out = folder.resolve(cut).toString();

        Outcome.of(spark, () -> query).assertAnswer(expected).assertOneRound();
        query.write().parquet(out);
        assertEquals(expected.sorted(), Answer.of(spark.read().parquet(out)).sorted());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, id IN (SELECT id FROM w) FROM (SELECT id FROM acc a JOIN acc b USING (id) ORDER BY id DESC LIMIT 1)",
                "SELECT id, (SELECT max(dst) FROM w WHERE w.id = x.risk) FROM (SELECT * FROM acc ORDER BY id OFFSET 199999) x",
                "SELECT id FROM range(0, 200000, 1, 16) ORDER BY id OFFSET 199999"
            })
    void nothingComesBetweenALimitAndItsSort(String last) {
        Outcome.of(spark, "SELECT id, hash(*) * 0 FROM (%s) JOIN acc USING (id)".formatted(last))
                .assertAnswer(new Answer(List.of("199999 | 0")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"monotonically_increasing_id()", "rand(1)"})
    void aDataFrameThatIsUsedTwiceNumbersABlocksRowsOnce(String number) {
        var numbered = spark.sql(
                "SELECT a.id, b.pad, %s AS n FROM acc a JOIN acc b ON b.id = a.id * 7 %% 200000".formatted(number));
        var pairs = numbered.as("p").join(numbered.as("q"), "n").where("p.id = q.id AND p.pad <> ''");
        assertEquals(200_000, pairs.count());
        pairs.select("n").write().parquet(folder + "/" + number.length());
        assertEquals(
                200_000, spark.read().parquet(folder + "/" + number.length()).count());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "WITH j AS (SELECT id FROM acc JOIN acc USING (id)) SELECT id, monotonically_increasing_id() AS n FROM j",
                "SELECT id, monotonically_increasing_id() AS n FROM acc x, LATERAL (SELECT 1 FROM acc y WHERE y.id = x.id)"
            })
    void soDoesAView(String numbered) {
        spark.sql("CREATE OR REPLACE TEMP VIEW numbered AS " + numbered);
        Outcome.of(spark, "SELECT count(*) FROM numbered p JOIN numbered q USING (n) WHERE p.id = q.id")
                .assertAnswer(new Answer(List.of("200000")));
    }

    /** A block's input is planned as a query of its own, and Spark plans a LIMIT at a query's top in another way. */
    @Test
    void anInputKeepsTheFirstRowsOfItsSortWithoutTheFixesForSpark() {
        var session = LocalSpark.sessionWithoutFixes(spark);
        session.conf().set("spark.sql.adaptive.coalescePartitions.enabled", false);
        session.conf().set("spark.sql.shuffle.partitions", 32);
        for (int run = 0; run < 3; run++) {
            Outcome.of(session, """
                    WITH top AS (SELECT id FROM range(0, 200000, 1, 16) ORDER BY -id LIMIT 1)
                    SELECT * FROM (SELECT id, id % 9 BETWEEN 1 AND 2 FROM top) JOIN range(200000) USING (id)""").assertAnswer(new Answer(List.of("199999 | true")));
        }
    }

    /** Stored, the rows of such a WITH would lie in many partitions, and the LIMIT would take whichever came first. */
    @ParameterizedTest
    @ValueSource(strings = {"acc", "acc JOIN (SELECT id FROM acc) USING (id)"})
    void aSortedWithThatIsReadTwiceGivesItsFirstRows(String accounts) {
        var out = folder.resolve("first-" + accounts.length()).toString();
        spark.sql("""
                WITH ranked AS (SELECT id, stddev(risk + r) sd FROM %s, LATERAL explode(array(1, 2)) AS t(r) GROUP BY id ORDER BY id DESC)
                SELECT id, sd > (SELECT avg(sd) + 1 FROM ranked) AS odd FROM ranked LIMIT 2""".formatted(accounts)).write().parquet(out);
        assertEquals(
                List.of("199998 | false", "199999 | false"),
                Answer.of(spark.read().parquet(out)).sorted().rows());
    }

    @Test
    void aCachedChoiceIsReadFromTheCache() {
        var some = spark.sql("SELECT id + 1 AS id FROM (SELECT a.id FROM acc a JOIN acc b USING (id) LIMIT 100)")
                .cache();
        try {
            assertEquals(
                    Answer.of(some).sorted(),
                    Answer.of(some.as("p").join(some.as("q"), "id")).sorted());
        } finally {
            some.unpersist();
        }
    }

    @Test
    void aCorrelatedLimitFollowsASortByAColumnThatItDoesNotGive() {
        Outcome.of(spark, """
                SELECT min((SELECT amount FROM w WHERE w.src > r.id ORDER BY w.id DESC LIMIT 1)) FROM range(40) r""").assertAnswer(new Answer(List.of("4999")));
    }

    /** Whichever row of a risk gets a number, that number meets exactly one row of the other table. */
    @Test
    void anInputThatCannotBeComputedAgainOutlivesAnExecutor() {
        assertEachIdOnceThoughAnExecutorDies("""
                SELECT crash_once(n.id + b.id - n.place) AS id
                FROM (SELECT id, row_number() OVER (PARTITION BY id % 100 ORDER BY risk) AS place FROM acc) n
                JOIN acc b ON b.id = n.place""");
    }

    /** The executor dies when the first reducers have finished, and the join's tasks that it ran are run again. */
    @Test
    void rowsThatAreDealtOutAtRandomOutliveAnExecutor() {
        assertEachIdOnceThoughAnExecutorDies("""
                SELECT if(spark_partition_id() < 40, id, crash_once(id)) AS id
                FROM (SELECT /*+ REPARTITION(64, salt) */ *
                      FROM (SELECT x.id, rand() AS salt FROM acc x JOIN acc y ON y.id = x.id * 7 % 200000))""");
    }

    /** No join of ours lies below. A value that no seed decides makes Spark run the reducers again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id, rand() AS salt FROM (SELECT /*+ REPARTITION(24, id) */ id FROM acc)",
                "SELECT id, roll() AS salt FROM (SELECT /*+ REPARTITION(24, id) */ id FROM acc)",
                "SELECT id % 200000 AS id, sum(1 / (id + 1)) AS salt FROM range(0, 1600000, 1, 8) GROUP BY 1"
            })
    void soDoThoseThatComeFromAShuffleOfSparks(String salted) {
        UDF0<Double> roll = () -> ThreadLocalRandom.current().nextDouble();
        spark.udf().register("roll", udf(roll, DataTypes.DoubleType).asNondeterministic());
        assertEachIdOnceThoughAnExecutorDies("""
                SELECT if(spark_partition_id() < 40, id, crash_once(id)) AS id
                FROM (SELECT /*+ REPARTITION(64, salt) */ * FROM (%s))""".formatted(salted));
    }

    /** The executor dies when some reducers have given their results, so Spark cannot run them all again. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id % 200000 AS id, sum(1 / (id + 1)) AS total FROM range(0, 1600000, 1, 8) GROUP BY 1 ORDER BY total",
                "SELECT /*+ REPARTITION(64, name), BROADCAST(n) */ id, name"
                        + " FROM (SELECT id % 200000 AS id, any_value(id DIV 200000) AS part FROM range(0, 1600000, 1, 8) GROUP BY 1)"
                        + " LEFT JOIN (SELECT id DIV 99 AS part, id % 99 AS rest, id AS name FROM range(792)) n USING (part)"
                        + " WHERE coalesce(rest, 0) = id % 99"
            })
    void soDoResultsWhosePlaceDependsOnTheOrderOfAnAggregatesRows(String rows) {
        var fuse = defineCrashOnce(rows);
        var ids = spark.sql("SELECT if(spark_partition_id() < 40, id, crash_once(id)) FROM (%s)".formatted(rows));
        spark.conf().set("spark.sql.shuffle.partitions", 64);
        try {
            var found = ids.as(Encoders.LONG()).collectAsList();
            assertEquals(
                    List.of(200_000, 200_000),
                    List.of(found.size(), Set.copyOf(found).size()));
        } finally {
            spark.conf().set("spark.sql.shuffle.partitions", LocalSpark.CORES);
        }
        assertTrue(fuse.exists(), "an executor died");
    }

    /** Adaptive execution runs the three shuffles first. The job that reads them then finds a part of each gone, with its stored input. */
    @Test
    void shufflesAboveOneThatComesOutOtherwiseAreAllMadeAgain() throws Exception {
        var rows = saltedIds().queryExecution().toRdd();
        assertEquals(3, loseFirstPartitions(rows));
        assertEachSaltedId(rows.toJavaRDD().map(row -> row.getLong(0)).collect());
    }

    @Test
    void aCacheAboveThemIsFilledAgainAsAWholeOrNotAtAll() throws Exception {
        var cached = saltedIds().cache();
        try {
            var planned = cached.select("id").as(Encoders.LONG());
            assertEachSaltedId(planned.collectAsList());
            assertEquals(3, loseFirstPartitions(planned.queryExecution().toRdd()));
            var failure = assertThrows(Exception.class, () -> assertEachSaltedId(planned.collectAsList()));
            assertTrue(failure.getMessage().contains("[WORKERS_LOST] Part of a cached"), failure::toString);
            assertEachSaltedId(cached.select("id").as(Encoders.LONG()).collectAsList());
        } finally {
            cached.unpersist(true);
        }
    }

    @Test
    void soIsAnRddThatAProgramCaches() throws Exception {
        var cached = saltedRdd().cache();
        try {
            assertEachSaltedId(cached.collect());
            assertEquals(3, loseFirstPartitions(cached.rdd()));
            assertRefusesOtherRows(() -> assertEachSaltedId(cached.collect()));
        } finally {
            cached.unpersist(true);
        }
        assertEachSaltedId(cached.collect());
    }

    @Test
    void anIteratorDoesNotGoOnWithAnotherChoice() throws Exception {
        var rows = saltedRdd();
        var iterator = rows.toLocalIterator();
        var ids = new ArrayList<>(List.of(iterator.next()));
        assertEquals(3, loseFirstPartitions(rows.rdd()));
        assertRefusesOtherRows(() -> {
            iterator.forEachRemaining(ids::add);
            assertEachSaltedId(ids);
        });
    }

    @Test
    void norDoesAnotherActionMakeThatChoiceForIt() throws Exception {
        var rows = saltedRdd();
        var iterator = rows.toLocalIterator();
        var ids = new ArrayList<>(List.of(iterator.next()));
        assertEquals(3, loseFirstPartitions(rows.rdd()));
        assertRefusesOtherRows(rows::count);
        assertRefusesOtherRows(() -> iterator.forEachRemaining(ids::add));
    }

    @Test
    void butItGoesOnIfTheSameRowsComeAgain() throws Exception {
        UDF1<Long, Long> same = id -> id;
        spark.udf().register("same", udf(same, DataTypes.LongType).asNondeterministic());
        var rows = idsOf(spark.sql("SELECT /*+ REPARTITION(3) */ same(id) FROM range(0, 2000, 1, 2)"));
        var iterator = rows.toLocalIterator();
        var ids = new ArrayList<>(List.of(iterator.next()));
        assertEquals(1, loseFirstPartitions(rows.rdd()));
        iterator.forEachRemaining(ids::add);
        assertEachSaltedId(ids);
    }

    @Test
    void theSecondPartOfARandomSplitDoesNotReadAnotherChoice() throws Exception {
        try (var query = Hypercube.scope(spark)) {
            var rows = saltedRdd();
            var parts = rows.randomSplit(new double[] {1, 1}, 7);
            parts[0].count();
            assertEquals(3, loseFirstPartitions(rows.rdd()));
            assertRefusesOtherRows(parts[1]::count);
        }
    }

    private static void assertRefusesOtherRows(Executable action) {
        var failure = assertThrows(Exception.class, action);
        var words =
                "): org.apache.spark.util.TaskCompletionListenerException: [WORKERS_LOST] Lost rows came out otherwise";
        assertTrue(failure.getMessage().contains(words), failure::toString);
    }

    private static JavaRDD<Long> saltedRdd() {
        return idsOf(saltedIds());
    }

    private static JavaRDD<Long> idsOf(Dataset<Row> rows) {
        return rows.queryExecution().toRdd().toJavaRDD().map(row -> row.getLong(0));
    }

    private static Dataset<Row> saltedIds() {
        UDF0<Integer> salt = () -> ThreadLocalRandom.current().nextInt();
        spark.udf().register("salt", udf(salt, DataTypes.IntegerType).asNondeterministic());
        return spark.sql("""
                SELECT /*+ REPARTITION(3, s) */ id, s, count(*) OVER (PARTITION BY -id) + n AS n FROM (
                  SELECT *, count(*) OVER (PARTITION BY s) AS n FROM (SELECT id, salt() AS s FROM range(0, 2000, 1, 2)))""");
    }

    private static void assertEachSaltedId(List<Long> ids) {
        assertEquals(List.of(2000, 2000), List.of(ids.size(), Set.copyOf(ids).size()));
    }

    /** Deletes the first map output of each shuffle, and the first block of all that is stored or cached. Returns the number of shuffles. */
    private static int loseFirstPartitions(RDD<?> rows) throws Exception {
        var tracker = (MapOutputTrackerMaster) SparkEnv.get().mapOutputTracker();
        var blocks = SparkEnv.get().blockManager().master();
        int shuffles = 0;
        for (RDD<?> rdd = rows;
                rdd.dependencies().nonEmpty();
                rdd = rdd.dependencies().head().rdd()) {
            var block = new RDDBlockId(rdd.id(), 0);
            blocks.removeBlock(block);
            Eventually.holds(
                    "every copy is gone", () -> blocks.getLocations(block).isEmpty());
            if (rdd.dependencies().head() instanceof ShuffleDependency<?, ?, ?> shuffle) {
                var first = tracker.shuffleStatuses().apply(shuffle.shuffleId()).mapStatuses()[0];
                tracker.unregisterMapOutput(shuffle.shuffleId(), 0, first.location());
                shuffles++;
            }
        }
        return shuffles;
    }

    /** The pages of one list go to several reducers, and a list that is collected again has another order. */
    @Test
    void soDoThoseOfAListThatIsDealtOutByItsPositions() {
        assertEachIdOnceThoughAnExecutorDies("""
                SELECT if(spark_partition_id() < 40, id, crash_once(id)) AS id FROM (
                  SELECT /*+ REPARTITION(64, k, page) */ k, page, ids[page] AS id
                  FROM (SELECT id % 20000 AS k, collect_list(id) AS ids FROM range(0, 200000, 1, 10) GROUP BY k)
                  LATERAL VIEW explode(sequence(0, 9)) AS page)""");
    }

    @ParameterizedTest
    @ValueSource(strings = {"live", "live_rdd"})
    void aSourceThatHasNoVersionIsReadOnce(String name) {
        var live = spark.read().format(LiveTable.class.getName()).load();
        (name.equals("live") ? live : spark.createDataFrame(live.rdd(), live.schema())).createOrReplaceTempView(name);
        assertEachIdOnceThoughAnExecutorDies(
                "SELECT crash_once(l.id + a.id - l.partner) AS id FROM %s l JOIN acc a ON a.id = l.partner"
                        .formatted(name));
    }

    /** In the executors' own cache a split might find no room, and the function would then be asked again. */
    @Test
    void whatAnRddsFunctionGivesIsKeptForAllPasses() {
        defineFetched();
        try (var query = Hypercube.scope(spark)) {
            var before = keptRdds();
            spark.sql("SELECT l.id FROM fetched l JOIN acc a ON a.id = l.partner")
                    .queryExecution()
                    .toRdd();
            assertTrue(JavaSparkContext.fromSparkContext(spark.sparkContext()).getPersistentRDDs().entrySet().stream()
                    .anyMatch(kept -> !before.contains(kept.getKey())
                            && kept.getValue().getStorageLevel().useDisk()));
        }
    }

    /** The executor that dies is one that holds kept rows, and no job runs meanwhile, so they are surely lost. */
    @Test
    @KnownIssue(name = "changing-rdd-read-again", failsWith = "Part of an input was read again")
    void andOutlivesAnExecutor() {
        defineFetched();
        var before = keptRdds();
        withKeyFilters(() -> {
            var joined = spark.sql("SELECT l.id FROM fetched l JOIN acc a ON a.id = l.partner")
                    .rdd();
            var holder = Sets.difference(keptRdds(), before).stream()
                    .map(id -> SparkEnv.get().blockManager().master().getLocations(new RDDBlockId(id, 0)))
                    .flatMap(copies -> CollectionConverters.asJava(copies).stream())
                    .findFirst()
                    .orElseThrow();
            assertTrue(new ExecutorProcesses(spark).kill(holder.executorId()), "an executor died");
            var ids = assertDoesNotThrow(
                    () -> joined.toJavaRDD().map(row -> row.getLong(0)).collect());
            assertIterableEquals(
                    LongStream.range(0, 200_000).boxed().toList(),
                    ids.stream().sorted().toList());
        });
    }

    private static Set<Integer> keptRdds() {
        return Set.copyOf(JavaSparkContext.fromSparkContext(spark.sparkContext())
                .getPersistentRDDs()
                .keySet());
    }

    /** Any one reading has 200 accounts, and each has its partner. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoReadingsOfAnRddAreNeverMixed(boolean isCached) {
        var accounts = lostAfterEachTask(200);
        if (isCached) accounts.cache();
        try {
            var failure = assertThrows(Exception.class, () -> assertJoinsEach(accounts));
            assertTrue(
                    failure.getMessage().contains("[WORKERS_LOST] Part of an input was read again"), failure::toString);
        } finally {
            accounts.unpersist(true);
        }
    }

    @Test
    void butTheSameRowsMayComeAgainInAnotherOrder() {
        assertJoinsEach(lostAfterEachTask(0));
    }

    /** The scope that prepares a join ends before the first job of its RDD. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "fetched",
                "(SELECT look_up(array[0]) AS partner FROM (SELECT explode(array(array(id))) AS array FROM range(100)))"
            })
    void whatAUsersCodeGivesIsKeptForEveryAction(String input) {
        defineFetched();
        UDF1<Long, Long> lookUp = id -> ThreadLocalRandom.current().nextLong(200_000);
        spark.udf().register("look_up", lookUp, DataTypes.LongType);
        long rows = spark.sql("SELECT * FROM " + input).count();
        var sql = "SELECT a.id FROM %s l JOIN acc a ON a.id = l.partner".formatted(input);
        withKeyFilters(() -> assertEquals(rows, spark.sql(sql).rdd().count()));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "range(100) l JOIN acc a ON a.id = look_up(l.id)",
                "(SELECT look_up(id) AS partner FROM range(100)) l JOIN acc a ON a.id = l.partner",
                "range(100) l JOIN range(100) m ON m.id = l.id JOIN acc a ON a.id = look_up(m.id)",
                "(SELECT look_up(id) AS partner FROM range(100) JOIN range(100) USING (id)) l JOIN acc a ON a.id = l.partner"
            })
    void alsoWhereTheJoinCouldCallTheFunctionItself(String joins) {
        UDF1<Long, Long> lookUp = id -> ThreadLocalRandom.current().nextLong(200_000);
        spark.udf().register("look_up", lookUp, DataTypes.LongType);
        withKeyFilters(() ->
                assertEquals(100, spark.sql("SELECT a.id FROM " + joins).rdd().count()));
    }

    @Test
    void andSoIsAnEncryptionThatDrawsItsOwnVector() throws IOException {
        var file = Files.writeString(folder.resolve("secret.csv"), "1\n2\n");
        spark.read().schema("id BIGINT").csv(file.toString()).createOrReplaceTempView("secret");
        var input = "SELECT id, aes_encrypt(string(id), '0123456789abcdef') AS e FROM secret";
        var sql = "SELECT * FROM (%s UNION ALL %s) s JOIN acc a ON a.id = s.id".formatted(input, input);
        withKeyFilters(() -> assertEquals(4, spark.sql(sql).rdd().count()));
    }

    /** These tests have no Hive, so this only asks whether such a table would be checked. */
    @Test
    void aHiveTableIsFilesToo() throws Exception {
        spark.sql("CREATE TABLE exported (id BIGINT) USING csv LOCATION '%s'".formatted(folder.resolve("exported")));
        try {
            var table = spark.sessionState().catalog().getTableMetadata(TableIdentifier.apply("exported"));
            assertTrue(Repeatability.readsFiles(DDLUtils.readHiveTable(table)));
        } finally {
            spark.sql("DROP TABLE exported");
        }
    }

    @Test
    void aFileThatIsWrittenAnewIsNotJoinedByItsOldKeys() throws IOException {
        var file = Files.writeString(folder.resolve("watched.csv"), "1\n2\n");
        spark.read().schema("id BIGINT").csv(file.toString()).createOrReplaceTempView("watched");
        withKeyFilters(() -> {
            var joined = spark.sql("SELECT a.id FROM watched w JOIN acc a ON a.id = w.id")
                    .rdd();
            assertDoesNotThrow(() -> Files.writeString(file, "3\n4\n"));
            var failure = assertThrows(Exception.class, joined::count);
            assertTrue(failure.getMessage().contains("Part of an input was read again"), failure::toString);
        });
    }

    private static void assertJoinsEach(Dataset<Row> accounts) {
        accounts.createOrReplaceTempView("watched");
        withKeyFilters(() -> Outcome.of(spark, "SELECT count(*) FROM watched w JOIN acc a ON a.id = w.id")
                .assertAnswer(new Answer(List.of("200"))));
    }

    /** With one cell, other rows go to the same tiles. */
    private static void withKeyFilters(Runnable test) {
        spark.conf().set("spark.hypercube.workers", 1);
        spark.conf().set("spark.hypercube.eager", true);
        try {
            test.run();
        } finally {
            spark.conf().unset("spark.hypercube.eager");
            spark.conf().unset("spark.hypercube.workers");
        }
    }

    /** 200 ids in any order, which move on by the step with each task. The executor drops its blocks when the task ends. */
    private static Dataset<Row> lostAfterEachTask(int step) {
        var rows = spark.range(0, 1, 1, 1).javaRDD().flatMap(one -> {
            var task = TaskContext.get();
            task.addTaskCompletionListener((TaskCompletionListener) ended -> {
                var blocks = SparkEnv.get().blockManager();
                CollectionConverters.asJava(blocks.getMatchingBlockIds(BlockId::isRDD))
                        .forEach(block -> blocks.removeBlock(block, true));
            });
            long first = task.taskAttemptId() % 900 * step;
            var ids = LongStream.range(first, first + 200)
                    .mapToObj(RowFactory::create)
                    .collect(Collectors.toList());
            Collections.shuffle(ids);
            return ids.iterator();
        });
        return spark.createDataFrame(rows, StructType.fromDDL("id BIGINT"));
    }

    /** Its function gives other rows each time, as one that asks a database may. */
    private static void defineFetched() {
        var rows = spark.range(0, 200_000, 1, 16)
                .javaRDD()
                .map(id -> RowFactory.create(id, ThreadLocalRandom.current().nextLong(200_000)));
        spark.createDataFrame(rows, StructType.fromDDL("id BIGINT, partner BIGINT"))
                .createOrReplaceTempView("fetched");
    }

    /** Returns the file that the function leaves when it kills its executor. */
    private static File defineCrashOnce(String query) {
        var fuse = folder.resolve("blown-" + query.hashCode()).toFile();
        UDF1<Long, Long> crashOnce = value -> {
            if (fuse.createNewFile()) Runtime.getRuntime().halt(1);
            return value;
        };
        spark.udf().register("crash_once", udf(crashOnce, DataTypes.LongType).asNondeterministic());
        return fuse;
    }

    private static void assertEachIdOnceThoughAnExecutorDies(String ids) {
        var fuse = defineCrashOnce(ids);
        spark.conf().set("spark.hypercube.workers", 32);
        spark.conf().set("spark.hypercube.slices", 4);
        try {
            Outcome.of(spark, "SELECT count(*), count(DISTINCT id), sum(id) FROM (%s)".formatted(ids))
                    .assertAnswer(new Answer(List.of("200000 | 200000 | 19999900000")));
        } finally {
            spark.conf().unset("spark.hypercube.workers");
            spark.conf().unset("spark.hypercube.slices");
        }
        assertTrue(fuse.exists(), "an executor died");
    }
}
