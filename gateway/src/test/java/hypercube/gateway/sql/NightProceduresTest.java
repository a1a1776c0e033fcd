package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Sets;
import com.google.common.reflect.Reflection;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.access.RequestToken;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.night.BatchContext;
import hypercube.gateway.night.BatchEngine;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.NightRegistry;
import hypercube.gateway.night.NightSubmission;
import hypercube.gateway.night.Provenance;
import hypercube.gateway.night.RunningNight;
import hypercube.gateway.query.ServerContext;
import java.io.File;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.apache.commons.lang3.function.Failable;
import org.apache.spark.sql.api.java.UDF0;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nights by SQL alone, in a driver that has no server. */
@Tag("slow")
@Timeout(600)
class NightProceduresTest {
    private static final String ENDLESS = "SELECT sum(hash(id, %d)) AS n FROM range(0, 1e15, 1, 1)";

    @TempDir
    static Path home;

    private static SparkSession driver;

    @TempDir
    Path out;

    private final SparkSession session = driver.newSession();

    @BeforeAll
    static void start() throws IOException {
        driver = (SparkSession) SessionFactory.embedded(home);
        Path rows = Files.writeString(home.resolve("t.csv"), "x\n1\n");
        SessionFactory.call(driver, "CALL load(map('t', array(:rows)))", Map.of("rows", rows.toString()));
    }

    @AfterAll
    static void stop() {
        driver.stop();
    }

    @Test
    void aNightSeesWhatItsSessionHoldsAndLeavesThatAsItWas() {
        session.sql("CREATE TEMP VIEW three AS FROM range(3)");
        session.sql("DECLARE least = 1");
        var settings = session.conf().getAll();
        JsonNode log = night(Map.of("q", "SELECT id FROM three WHERE id >= least"), "");
        assertEquals(2, log.at("/queries/0/result_rows").asInt(), log::toString);
        assertEquals(settings, session.conf().getAll());
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            SELECT LEAST AS n;                 SET VAR least = 2
            FROM inner_view;                   CREATE OR REPLACE TEMP VIEW inner_view AS SELECT 2 AS n
            FROM outer_view;                   SET VAR least = 2
            FROM IDENTIFIER('inner' || '_view'); SET VAR least = 2
            SELECT fee() AS n;                 CREATE OR REPLACE TEMPORARY FUNCTION fee() RETURN 2
            SELECT current_catalog() AS n;     USE spark_catalog.default
            """)
    void aResultOfOtherDefinitionsIsNotKept(String sql, String change) {
        session.sql("DECLARE least = 1");
        session.sql("CREATE TEMP VIEW inner_view AS SELECT least AS n");
        session.sql("CREATE TEMP VIEW outer_view AS FROM inner_view");
        for (int run = 0; run < 2; run++) {
            session.sql("CREATE OR REPLACE TEMPORARY FUNCTION fee() RETURN 1");
            assertEquals("", errorOf(sql));
        }
        session.sql(change);
        assertEquals("OUTPUT_EXISTS", errorOf(sql));
    }

    @Test
    void aResumedNightKeepsTheStoredFunctionsOfItsVersion() {
        session.sql("CREATE FUNCTION rows_wanted() RETURN 2");
        String sql = "FROM range(rows_wanted())";
        night(Map.of("a", sql), "");
        session.sql("CREATE OR REPLACE FUNCTION rows_wanted() RETURN 3");
        JsonNode log = night(Map.of("a", sql, "b", sql + " AS b"), "");
        assertEquals(List.of("2", "2"), log.path("queries").findValuesAsText("result_rows"), log::toString);
    }

    @Test
    void aResultOfAnotherUdfIsNotKept() {
        session.udf().register("fee", (UDF0<Integer>) () -> 1, DataTypes.IntegerType);
        assertEquals("", errorOf("SELECT fee() AS n"));
        assertEquals("", errorOf("SELECT fee() AS n"));
        session.udf().register("fee", (UDF0<Integer>) () -> 2, DataTypes.IntegerType);
        assertEquals(2, session.sql("SELECT fee()").first().getInt(0));
        assertEquals("OUTPUT_EXISTS", errorOf("SELECT fee() AS n"), "The old result is kept");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "CREATE OR REPLACE GLOBAL TEMP VIEW fees AS SELECT %d AS n;FROM global_temp.fees",
                "CREATE OR REPLACE TEMP VIEW fees AS SELECT rand(%d) AS n;FROM fees",
                "CREATE OR REPLACE TEMPORARY FUNCTION fees() RETURNS TABLE RETURN SELECT rand(%d) AS n;FROM fees()"
            })
    void aResultOfAReplacedDefinitionIsNotKept(String statements) {
        String[] definitionAndQuery = statements.split(";");
        var errors = new ArrayList<String>();
        for (int value : List.of(1, 1, 2, 1)) {
            session.sql(definitionAndQuery[0].formatted(value));
            errors.add(errorOf(definitionAndQuery[1]));
        }
        assertEquals(List.of("", "", "OUTPUT_EXISTS", ""), errors);
    }

    @Test
    void aResultOfFilesWithoutAPinIsKeptUntilTheyChange(@TempDir Path files) throws IOException {
        String sql = "FROM csv.`%s`".formatted(files);
        Files.writeString(files.resolve("a.csv"), "1\n");
        assertEquals(List.of("", ""), List.of(errorOf(sql), errorOf(sql)));
        Files.writeString(files.resolve("b.csv"), "2\n");
        assertEquals("OUTPUT_EXISTS", errorOf(sql));
    }

    /** A source of Spark's second interface tells no state. A takeover submits the night again under its id. */
    @Test
    void aResultOfAnUnknownStateIsKeptOnlyByItsOwnSubmission(@TempDir Path files) throws IOException {
        session.conf().set("spark.sql.sources.useV1SourceList", "");
        Files.writeString(files.resolve("a.csv"), "1\n");
        session.read().csv(files.toString()).createOrReplaceTempView("loose");
        var night = detached(Map.of("q", "FROM loose"));
        assertEquals(1, completedBy(night, engineOf(night)));
        assertEquals(1, completedBy(night, engineOf(night)));
        assertEquals("OUTPUT_EXISTS", errorOf("FROM loose"));
    }

    @Test
    void aTakeoverAnalysesNoFinishedQuery() {
        var earlier = detached(Map.of("earlier", "FROM t"));
        assertEquals(1, completedBy(earlier, engineOf(earlier)));
        var night = detached(Map.of("earlier", "FROM t", "own", "SELECT 1"));
        assertEquals(2, completedBy(night, engineOf(night)));

        var called = new ConcurrentLinkedQueue<String>();
        BatchEngine engine = engineOf(night);
        BatchEngine watched = Reflection.newProxy(BatchEngine.class, (proxy, method, arguments) -> {
            called.add(method.getName());
            return method.invoke(engine, arguments);
        });
        assertEquals(2, completedBy(night, watched));
        assertEquals(Set.of(), Sets.intersection(Set.copyOf(called), Set.of("provenanceOf", "check", "run")));
    }

    @ParameterizedTest
    @CsvSource({"FROM t, ''", "SELECT rand(), ''", "FROM rates, OUTPUT_EXISTS"})
    void aResultOfAnEarlierBuildIsKeptIfItsTextSettlesIt(String sql, String error) throws IOException {
        session.sql("CREATE OR REPLACE TEMP VIEW rates AS SELECT 1 AS n");
        assertEquals("", errorOf(sql));
        Path report = out.resolve("q/_report.json");
        ObjectNode fields = Json.read(Files.readString(report), ObjectNode.class);
        assertNotNull(fields.remove(Provenance.FIELD));
        Files.writeString(report, Json.write(fields));
        Files.deleteIfExists(out.resolve("q/._report.json.crc"));
        assertEquals(error, errorOf(sql));
    }

    @Test
    void aResultIsNotKeptIfAVariableLeadsToAChangedProperty() {
        session.conf().set("day", "${system:night.test.day}");
        try {
            System.setProperty("night.test.day", "1");
            assertEquals("", errorOf("SELECT ${day} AS n"));
            assertEquals("", errorOf("SELECT ${day} AS n"));
            System.setProperty("night.test.day", "2");
            assertEquals("OUTPUT_EXISTS", errorOf("SELECT ${day} AS n"));
        } finally {
            System.clearProperty("night.test.day");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT id FROM range(3) WHERE exists(array(id), a -> a > %d)",
                "SELECT transform(array(id), x0 -> transform(array(7L), x1 -> x%d)) AS n FROM range(3)",
                "SELECT to_json(struct(id), map('pretty', string(%d = 1))) AS n FROM range(3)"
            })
    void aResultOutlivesAnEqualDataFrameButNoOther(String frame) {
        for (int run = 0; run < 2; run++) {
            session.sql(frame.formatted(0)).createOrReplaceTempView("frame");
            assertEquals("", errorOf("FROM frame"));
        }
        session.sql(frame.formatted(1)).createOrReplaceTempView("frame");
        assertEquals("OUTPUT_EXISTS", errorOf("FROM frame"));
    }

    @Test
    void aResultOutlivesAnEqualPivot() {
        for (int run = 0; run < 2; run++) {
            session.range(3).groupBy().pivot("id").count().createOrReplaceTempView("frame");
            assertEquals("", errorOf("FROM frame"));
        }
    }

    @Test
    void aResultOutlivesWhatItDoesNotNameAndAnEqualDataFrame(@TempDir Path files) {
        session.range(5).write().mode("append").parquet(files.toString());
        for (int run = 0; run < 2; run++) {
            session.sql("DECLARE OR REPLACE unused = " + run);
            session.read().parquet(files.toString()).join(session.table("t")).createOrReplaceTempView("frame");
            assertEquals("", errorOf("FROM frame"));
        }
        session.range(3).createOrReplaceTempView("frame");
        assertEquals("OUTPUT_EXISTS", errorOf("FROM frame"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"../above", "/root", "a//b", "a/.", "", ".owner/epoch-9-x"})
    void aNameThatIsNoPlainPathFailsAlone(String name) {
        JsonNode log = night(Map.of(name, "FROM t", "good", "FROM t"), "");
        assertEquals("BAD_OPTION", log.at("/queries/0/error/code").asText(), log::toString);
        assertEquals(1, log.get("complete").asInt());
    }

    @Test
    void aQueryThatAsksForAMissingVersionFailsAlone() {
        JsonNode log = night(Map.of("bad", "FROM t VERSION AS OF 99", "good", "FROM t"), "");
        assertEquals("UNKNOWN_VERSION", log.at("/queries/0/error/code").asText(), log::toString);
        assertEquals(1, log.get("complete").asInt(), log::toString);
    }

    @Test
    void aQueryBesideARefusedLinkOfItsNameKeepsItsResult() {
        String unreadable =
                Json.write(Map.of("unreadable", Map.of("lib/", new CodedFailure(ErrorCode.FORBIDDEN, "A link."))));
        JsonNode log = night(Map.of("lib", "FROM t"), ", options => '" + unreadable + "'");
        assertEquals("complete", log.at("/queries/0/status").asText());
        assertEquals("FORBIDDEN", log.at("/queries/1/error/code").asText());
    }

    @ParameterizedTest
    @ValueSource(strings = {"[", "null", "{\"parallel\": 0}", "{\"deadline\": \"dawn\"}", "{\"typo\": 1}"})
    void badOptionsChangeNothing(String options) {
        var refusal = assertThrows(
                CodedException.class, () -> night(Map.of("q", "FROM t"), ", options => '" + options + "'"));
        assertEquals(ErrorCode.BAD_OPTION, refusal.code());
        assertEquals(0, out.toFile().list().length);
    }

    @Test
    void theGaugesCountWhatRunsAndWhatWaitsUntilTheNightIsCancelled() throws InterruptedException {
        night(
                Map.of("a", ENDLESS.formatted(1), "b", ENDLESS.formatted(2), "c", ENDLESS.formatted(3)),
                ", true, '{\"parallel\": 1}'");
        var busy = Map.of("nights", 1L, "night_queries_running", 1L, "night_queries_waiting", 2L);
        while (!GatewayNights.gauges().entrySet().containsAll(busy.entrySet())) {
            Thread.sleep(10);
        }
        assertEquals(List.of(), SessionFactory.callProcedure(session, "nights", Map.of("id", "of no follower")));
        SessionFactory.callProcedure(session, "cancel_night", Map.of("out", out.toString()));
        assertEquals(Set.of(0L), Set.copyOf(GatewayNights.gauges().values()));
        var scheduler = ServerContext.current().scheduler();
        assertEquals(0, scheduler.whenSettled(scheduler::status).join().runningQueries());
    }

    @Test
    void aNightThatIsStillRunningRenewsItsPin() throws Exception {
        var night = detached(Map.of("endless", ENDLESS.formatted(0)));
        Set<File> others = pins();
        RunningNight running = new NightRegistry(Duration.ZERO).submit(night, () -> engineOf(night), 1);
        try {
            running.detach();
            // Deleting the lease stands for the day after which it lapses.
            while (Sets.difference(pins(), others).stream().noneMatch(File::delete)) {
                Thread.sleep(10);
            }
            while (others.containsAll(pins())) {
                Thread.sleep(10);
            }
        } finally {
            running.cancel(new CodedFailure(ErrorCode.CANCELLED, "The test is over."));
        }
    }

    /** Moving the first night's folder away stands for its being on another client. */
    @Test
    void aNightThatEndsLeavesThePinOfAnotherWithTheSamePath(@TempDir Path elsewhere) throws Exception {
        Set<File> others = pins();
        var unfinished = detached(Map.of("endless", ENDLESS.formatted(5)));
        RunningNight running = new NightRegistry(Duration.ofDays(1)).submit(unfinished, () -> engineOf(unfinished), 1);
        running.detach();
        running.cancel(new CodedFailure(ErrorCode.CANCELLED, "It will be resumed."));
        Set<File> own = Sets.difference(pins(), others);
        assertEquals(1, own.size());
        Files.move(out, elsewhere.resolve("out"));
        Files.createDirectory(out);

        var other = detached(Map.of("short", "FROM t"));
        new NightRegistry(Duration.ofDays(1))
                .submit(other, () -> engineOf(other), 1)
                .attend("");
        assertEquals(own, Sets.difference(pins(), others));
    }

    /** Two registries stand for a deposed gateway and its successor. */
    @Test
    void theWaitForATakeoverEndsWhenAnotherGatewayEndsTheNight(@TempDir Path kept) throws Exception {
        var night = detached(Map.of("endless", ENDLESS.formatted(4)));
        var deposed = new NightRegistry(Duration.ofDays(1));
        var successor = new NightRegistry(Duration.ofDays(1));
        List.of(deposed, successor).forEach(registry -> registry.keepIn(new org.apache.hadoop.fs.Path(kept.toUri())));
        RunningNight running = deposed.submit(night, () -> engineOf(night), 1);
        var found = new FutureTask<>(() -> successor.find(night.place()));
        try {
            running.detach();
            var client = new Thread(found);
            client.start();
            while (client.getState() != Thread.State.TIMED_WAITING) {
                assertFalse(found.isDone(), "It did not wait for a takeover");
                Thread.sleep(1);
            }
        } finally {
            running.cancel(new CodedFailure(ErrorCode.CANCELLED, "Its client has gone."));
        }
        assertEquals(Optional.empty(), found.get());
    }

    @Test
    void aRunAndACopyArePublishedOnlyByTheNightsOwnRename() {
        var fenced = new NightGrant(Optional.empty(), (draft, target) -> {
            throw new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, "Deposed.");
        });
        String original = out.resolve("original").toString();
        String late = out.resolve("late").toString();
        SessionFactory.callProcedure(session, "run", Map.of("sql", "FROM t", "out", original));
        Map.<String, Map<String, ?>>of(
                        "run", Map.of("sql", "FROM t", "out", late),
                        "copy_result", Map.of("original", original, "parts", 0, "out", late, "report", "{}"))
                .forEach((procedure, arguments) -> assertEquals(
                        "Deposed.",
                        assertThrows(
                                        CodedException.class,
                                        () -> DirectCalls.call(session, procedure, arguments, fenced))
                                .reason()));
        assertFalse(Files.exists(out.resolve("late")));
    }

    /** As in two drivers. The first is held between its pin and its first log, while a load and the whole second night pass. */
    @Test
    void nightsThatBeginTogetherReadOneVersion() throws Exception {
        var first = detached(Map.of("ann", "FROM t"));
        var second = detached(Map.of("bob", "FROM t"));
        BatchEngine engine = engineOf(first);
        var pinned = new ArrayList<Long>();
        BatchEngine overtaken = Reflection.newProxy(BatchEngine.class, (proxy, method, arguments) -> {
            Object result = method.invoke(engine, arguments);
            if (result instanceof BatchContext context && pinned.add(context.version()) && pinned.size() == 1) {
                SessionFactory.call(
                        session,
                        "CALL load(map('between', array(:rows)))",
                        Map.of("rows", home.resolve("t.csv").toString()));
                new NightRegistry(Duration.ofDays(1))
                        .submit(second, () -> engineOf(second), 1)
                        .attend("");
            }
            return result;
        });

        long version = new NightRegistry(Duration.ofDays(1))
                .submit(first, () -> overtaken, 1)
                .attend("")
                .version();
        assertEquals(List.of(version - 1, version), pinned);
        for (String name : List.of("ann", "bob")) {
            assertEquals(
                    version,
                    Json.read(Files.readString(out.resolve(name + "/_report.json")), JsonNode.class)
                            .get("version")
                            .asLong());
        }
    }

    /** The gateway still has the reports of the night's queries. */
    @Test
    void aNightThatHasEndedIsFreed() throws Exception {
        var freed = new ArrayList<WeakReference<Object>>();
        String pairs = "SELECT a.x FROM t a JOIN t b ON b.x = a.x";
        var night = detached(Map.of("ann", pairs, "bob", pairs + " "));
        Supplier<BatchEngine> engine = () -> {
            BatchEngine made = engineOf(night);
            freed.add(new WeakReference<>(made));
            return made;
        };
        var summary =
                new NightRegistry(Duration.ofDays(1)).submit(night, engine, 1).attend("");
        assertEquals(2, Json.tree(summary).get("complete").asInt());
        for (int collections = 0; !freed.get(0).refersTo(null); collections++) {
            assertTrue(collections < 100, "The night is still reachable");
            System.gc();
        }
    }

    private NightSubmission detached(Map<String, String> queries) {
        String url = out.toUri().toString();
        return new NightSubmission(
                "ada",
                RequestToken.of(""),
                url,
                url,
                queries,
                BatchOptions.usual(),
                NightSessions.describe(session),
                true);
    }

    private static long completedBy(NightSubmission night, BatchEngine engine) {
        return Failable.get(() -> new NightRegistry(Duration.ofDays(1))
                .submit(night, () -> engine, 1).attend("").queries().stream()
                        .filter(query -> query.resultRows() != null)
                        .count());
    }

    private BatchEngine engineOf(NightSubmission night) {
        return new SessionBatchEngine(ServerContext.current(), NightSessions.copyOf(session, night), night);
    }

    private static Set<File> pins() {
        String term = ".%d.".formatted(Duration.ofDays(1).toSeconds());
        File[] leases = home.resolve("store/leases")
                .toFile()
                .listFiles((parent, name) -> name.contains(term) && !name.startsWith("."));
        return leases == null ? Set.of() : Set.of(leases);
    }

    /** Empty if the night's one query is complete. */
    private String errorOf(String sql) {
        return night(Map.of("q", sql), "").at("/queries/0/error/code").asText();
    }

    private JsonNode night(Map<String, String> queries, String more) {
        var arguments = Map.of("queries", Json.write(queries), "out", out.toString());
        return Json.read(
                SessionFactory.call(session, "CALL night(:queries, :out" + more + ")", arguments)
                        .get(0)
                        .getString(0),
                JsonNode.class);
    }
}
