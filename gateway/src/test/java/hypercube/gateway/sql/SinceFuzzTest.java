package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.sql.SinceQueries.Query;
import hypercube.spark.Hypercube;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A store and a DuckDB go through the same random history. For each random query, what is new since a version must be
 * DuckDB's present result EXCEPT ALL its result over the rows that were there by then. After appends alone, those are the
 * rows of that version. After updates, the other tuples that the version lacked are new too. {@code -Dsince.first=100 -Dsince.seeds=200} runs other histories, and more of them, and
 * {@code -Dsince.inner=true} only inner joins over appends.
 */
@Tag("slow")
class SinceFuzzTest {
    private static final int QUERIES_PER_SEED = 10;
    private static final int STEPS = 4;
    private static final String COLUMNS = "id BIGINT, src BIGINT, dst BIGINT, day BIGINT, amount BIGINT, tag STRING";

    @TempDir
    private Path home;

    private final Map<String, Integer> tally = new TreeMap<>();
    private SparkSession store;
    private Connection model;
    private Random random;
    private long version;
    private int ids;
    private int appended;
    private boolean daysRise;

    @Test
    void whatIsNewIsThePresentResultLessTheOld() throws Exception {
        long first = Long.getLong("since.first", 0);
        System.setProperty("spark.master", "local[2]");
        try (var session = SessionFactory.embedded(home);
                var duckDb = DriverManager.getConnection("jdbc:duckdb:")) {
            store = session;
            model = duckDb;
            tell(
                    "SET threads = 1; SET disabled_optimizers = 'common_subplan'; CREATE SCHEMA now; CREATE SCHEMA was; CREATE SCHEMA earlier");
            for (long seed : LongStream.range(first, first + Long.getLong("since.seeds", 5))
                    .toArray()) {
                check(seed);
                System.out.println("Seed " + seed + ": " + tally);
            }
        } finally {
            System.clearProperty("spark.master");
        }
        assertTrue(tally.get("with new tuples") > tally.get("queries") / 3, tally::toString);
        assertTrue(tally.get("reduced") > tally.get("queries") / 5, tally::toString);
        assertTrue(tally.get("over a layout and appended rows") > 0, tally::toString);
    }

    /** One history in four has no layout. */
    private void check(long seed) throws Exception {
        random = new Random(seed);
        ids = 0;
        daysRise = seed % 3 != 0;
        for (String table : SinceQueries.TABLES) {
            store.sql("DROP TABLE IF EXISTS " + table);
            tell("CREATE OR REPLACE TABLE main.%s_rows (%s, born BIGINT)".formatted(table, COLUMNS));
        }
        for (String table : SinceQueries.TABLES) {
            load(table, false, 25);
        }
        long loaded = version;
        for (appended = 0; appended < STEPS; appended++) {
            String table = appended % 2 == 0 ? "pay" : SinceQueries.TABLES.get(random.nextInt(3));
            load(table, true, 1 + random.nextInt(8));
            if (changesRows(seed)) {
                change(table, seed);
            }
            if (appended == seed % 5 + 1) {
                compact("pay");
            }
        }
        long since = loaded - random.nextInt(2) + random.nextInt((int) (version - loaded) / 2 + 1);
        var queries = Stream.generate(new SinceQueries(
                        seed, Boolean.getBoolean("since.inner") || isMixed(seed), updatesRows(seed))::next)
                .limit(QUERIES_PER_SEED)
                .toList();
        hunt(seed, since, version, queries);

        // The same hunts after more appends, which the layout takes in, and then over a version that has been
        // overtaken.
        long first = version;
        for (int round = 0; round < 2; round++, appended++) {
            long before = version;
            load("pay", true, 1 + random.nextInt(6));
            load(SinceQueries.TABLES.get(random.nextInt(3)), true, 2);
            if (changesRows(seed) && random.nextBoolean()) {
                change("pay", seed);
            }
            if (round == 1 && seed % 3 != 0) {
                compact("pay");
            }
            hunt(seed, round == 0 ? before : since, version, queries);
        }
        hunt(seed, since, first + 1, queries.subList(0, 3));
    }

    private void hunt(long seed, long since, long read, List<Query> queries) throws SQLException {
        for (String table : SinceQueries.TABLES) {
            String view =
                    "CREATE OR REPLACE VIEW %s.%s AS SELECT * EXCLUDE (born) FROM main.%2$s_%3$d WHERE born <= %4$d";
            tell(view.formatted("now", table, read, read));
            tell(view.formatted("was", table, read, since));
            tell(view.formatted("earlier", table, updatesRows(seed) ? since : read, since));
        }
        SparkSession batch = store.newSession();
        batch.conf().set("spark.sql.planChangeValidation", true);
        batch.conf().set("spark.sql.shuffle.partitions", 2);
        batch.conf().set("spark.hypercube.version", read);
        batch.conf().set("spark.hypercube.eager", true);
        batch.conf().set("spark.hypercube.reduce", seed % 4 != 2);
        queries.forEach(query -> Hypercube.expect(batch.sql(new SinceClause(since, query.sql()).text())));
        for (Query query : queries) {
            compare(batch, new SinceClause(since, query.sql()).text(), query, seed);
        }
    }

    private void rememberVersion() throws SQLException {
        for (String table : SinceQueries.TABLES) {
            tell("CREATE OR REPLACE TABLE main.%1$s_%2$d AS FROM main.%1$s_rows".formatted(table, version));
        }
    }

    private void compare(SparkSession batch, String sql, Query query, long seed) throws SQLException {
        for (String schema : List.of("now", "was", "earlier")) {
            tell("USE %s; CREATE OR REPLACE TABLE result AS %s".formatted(schema, query.tuples()));
        }
        String tuples = "FROM now.result EXCEPT ALL FROM was.result";
        if (updatesRows(seed)) {
            String sameRows = Pattern.compile("AS (id\\d)")
                    .matcher(query.tuples())
                    .results()
                    .map(id -> "o.%1$s IS NOT DISTINCT FROM e.%1$s".formatted(id.group(1)))
                    .collect(Collectors.joining(" AND "));
            tuples = """
                    (%s) UNION ALL
                    (FROM (FROM now.result INTERSECT ALL FROM was.result) o ANTI JOIN earlier.result e ON %s)""".formatted(tuples, sameRows);
        }
        List<String> expected = ask(query.summary().formatted(tuples));
        try (var watch = Hypercube.watch(batch, estimate -> {})) {
            var rows = batch.sql(sql).collectAsList().stream().map(row -> row.mkString("|"));
            assertEquals(expected, rows.sorted().toList(), "Seed %d: %s".formatted(seed, sql));
            count("reduced", watch.report().reduction().measured().isPresent());
            count("over a layout and appended rows", watch.report().toString().contains("appended rows are laid out"));
        }
        count("queries", true);
        count("with new tuples", !expected.isEmpty());
        count("inner joins after appends", query.hasOnlyInnerJoins() && !changesRows(seed));
        count("after deletes and updates", changesRows(seed));
    }

    private static boolean changesRows(long seed) {
        return (seed % 2 == 1 || isMixed(seed)) && !Boolean.getBoolean("since.inner");
    }

    /** The other histories that change rows delete some. */
    private static boolean updatesRows(long seed) {
        return changesRows(seed) && (seed % 4 == 3 || isMixed(seed));
    }

    /** It both deletes and updates. Its joins are inner ones, of which a DELETE makes no tuple. */
    private static boolean isMixed(long seed) {
        return seed % 8 == 4;
    }

    private void count(String what, boolean holds) {
        tally.merge(what, holds ? 1 : 0, Integer::sum);
    }

    private void load(String table, boolean appends, int rows) throws Exception {
        var lines = new ArrayList<>(List.of("id,src,dst,day,amount,tag"));
        for (int row = 0; row < rows; row++) {
            lines.add(String.join(",", "" + ++ids, value(12), value(12), day(appends), value(10), tag()));
        }
        Path file = Files.write(home.resolve("rows-" + version + ".csv"), lines);
        version = store.sql(
                        "CALL load(map(:table, array(:file)), :appends, csv => map('types', :types, 'header', '1', 'footer', '0'))",
                        Map.of("table", table, "file", file.toString(), "appends", appends, "types", COLUMNS))
                .first()
                .getAs("version");
        tell("INSERT INTO main.%s_rows SELECT *, %d FROM read_csv('%s', header = true, all_varchar = true)"
                .formatted(table, version, file));
        rememberVersion();
    }

    private String value(int bound) {
        return random.nextInt(25) == 0 ? "" : "" + random.nextInt(bound);
    }

    /** In two histories of three, days mostly rise with the versions, as they do in real tables. */
    private String day(boolean isAppended) {
        if (!daysRise || random.nextInt(40) == 0) {
            return value(30);
        }
        return "" + (isAppended ? 14 + 2 * appended + random.nextInt(2) : random.nextInt(12));
    }

    private String tag() {
        return List.of("a", "a", "b", "c", "").get(random.nextInt(5));
    }

    private void compact(String table) throws SQLException {
        version = store.sql("CALL compact(:table)", Map.of("table", table))
                .first()
                .getAs("version");
        rememberVersion();
    }

    /** Each takes some rows of most files, so that the others are rewritten. */
    private void change(String table, long seed) throws SQLException {
        String statement = updatesRows(seed) && (!isMixed(seed) || appended % 2 == 0)
                ? "UPDATE %s SET amount = amount + 1, dst = src WHERE mod(id, 5) = " + random.nextInt(5)
                : List.of(
                                "DELETE FROM %s WHERE day < " + (1 + random.nextInt(6)),
                                "DELETE FROM %s WHERE mod(id, 7) = " + random.nextInt(7))
                        .get(random.nextInt(2));
        store.sql(statement.formatted(table)).collectAsList();
        version = store.sql("CALL versions()").collectAsList().stream()
                .mapToLong(row -> row.getAs("version"))
                .max()
                .orElseThrow();
        tell(statement.formatted("main." + table + "_rows"));
        rememberVersion();
    }

    private void tell(String sql) throws SQLException {
        try (var statement = model.createStatement()) {
            statement.execute(sql);
        }
    }

    private List<String> ask(String sql) throws SQLException {
        var rows = new ArrayList<String>();
        try (var statement = model.createStatement();
                var result = statement.executeQuery(sql)) {
            while (result.next()) {
                var values = new ArrayList<String>();
                for (int column : IntStream.rangeClosed(1, result.getMetaData().getColumnCount())
                        .toArray()) {
                    values.add(String.valueOf(result.getObject(column)));
                }
                rows.add(String.join("|", values));
            }
        }
        return rows.stream().sorted().toList();
    }
}
