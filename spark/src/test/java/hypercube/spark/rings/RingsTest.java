package hypercube.spark.rings;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import hypercube.spark.LocalSpark;
import hypercube.spark.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The function gives the rings that a walk of every path finds, each in exactly one rotation. */
@Tag("slow")
class RingsTest {
    private record Hop(int id, int src, int dst, int day, int amount) {
        String sql() {
            return "(%d, 'n%d', 'n%d', DATE '2026-01-01' + %d, %d.00)".formatted(id, src, dst, day, amount);
        }
    }

    private static final Random RANDOM = new Random(1);

    // Few accounts, days and amounts, so that parallel hops, loops, equal times and equal amounts are all common.
    private static final List<Hop> HOPS = IntStream.range(0, 70)
            .mapToObj(id ->
                    new Hop(id, RANDOM.nextInt(9), RANDOM.nextInt(9), RANDOM.nextInt(12), 100 - 10 * RANDOM.nextInt(3)))
            .toList();

    private static SparkSession spark;

    @BeforeAll
    static void createTable() {
        spark = LocalSpark.session(Map.of("spark.hypercube.workers", 7));
        spark.sql("CREATE TEMP VIEW paid AS SELECT * FROM VALUES %s AS v(id, `from`, `pay ee`, day, amount)"
                .formatted(String.join(", ", HOPS.stream().map(Hop::sql).toList())));
    }

    static Stream<Arguments> hunts() {
        Predicate<List<Hop>> any = ring -> true;
        var inOrder = eachLink((hop, next) -> next.day > hop.day);
        var keepsMoney = eachLink((hop, next) -> next.amount <= hop.amount && next.amount * 10 >= hop.amount * 9);
        Predicate<List<Hop>> withinFiveDays = ring -> {
            var days = ring.stream().mapToInt(Hop::day).summaryStatistics();
            return days.getMax() - days.getMin() <= 5;
        };
        var window = "time => 'day', window => INTERVAL 5 DAY";
        var tolerance = "amount => 'amount', tolerance => 0.1";
        return Stream.of(
                arguments("NULL", 3, 3, any),
                arguments("2, 5", 2, 5, any),
                arguments("max_length => 2", 2, 2, any),
                arguments("max_length => 5, time => 'day'", 3, 5, inOrder),
                arguments("2, 4, " + window, 2, 4, inOrder.and(withinFiveDays)),
                arguments("2, 4, ordered => false, " + window, 2, 4, withinFiveDays),
                arguments("2, 4, " + tolerance, 2, 4, keepsMoney),
                arguments("8, amount => 'amount', tolerance => 1e-1", 8, 8, keepsMoney),
                arguments(
                        "2, 4, " + window + ", " + tolerance,
                        2,
                        4,
                        inOrder.and(withinFiveDays).and(keepsMoney)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("hunts")
    void findsWhatBruteForceFinds(String options, int shortest, int longest, Predicate<List<Hop>> qualifies) {
        var expected = new HashSet<List<Hop>>();
        for (Hop first : HOPS) {
            walk(List.of(first), longest, ring -> ring.size() >= shortest && qualifies.test(ring), expected);
        }
        assertFalse(expected.isEmpty());

        var found = new HashSet<List<Hop>>();
        var sql = "SELECT length, accounts, hops.id FROM rings(TABLE(paid), 'from', 'pay ee', " + options + ")";
        for (var row : spark.sql(sql).collectAsList()) {
            var ring = row.<Integer>getList(2).stream().map(HOPS::get).toList();
            assertTrue(qualifies.test(ring), "the rotation that is shown is one that qualifies");
            assertEquals(ring.size(), row.getInt(0));
            assertEquals(ring.stream().map(hop -> "n" + hop.src).toList(), row.getList(1));
            assertTrue(found.add(fromLeastId(ring)), () -> "found twice: " + ring);
        }
        assertEquals(expected, found);
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("hunts")
    void findsThroughSomeAccountsWhatItFindsAmongAll(String options) {
        var sql = "SELECT accounts, hops.id FROM rings(TABLE(paid), 'from', 'pay ee', " + options;
        var among = spark.sql(sql + ") WHERE arrays_overlap(accounts, array('n2', 'n5'))");
        var through = spark.sql(sql + ", through => array('n2', NULL, 'n5'))");
        assertEquals(sorted(among.collectAsList()), sorted(through.collectAsList()));
    }

    @ParameterizedTest
    @ValueSource(strings = {"2, 4, amount => 'amount', tolerance => 0.1", "6, time => 'day'"})
    void findsThroughAQuerysAccountsWhatItFindsThroughAList(String options) {
        var sql = "SELECT accounts, hops.id FROM rings(TABLE(paid), 'from', 'pay ee', " + options + ", through => %s)";
        var listed = spark.sql(sql.formatted("array('n2', 'n5')"));
        var queried = spark.sql(sql.formatted("TABLE(FROM VALUES ('n2'), (NULL), ('n5'), ('n2'))"));
        assertEquals(sorted(listed.collectAsList()), sorted(queried.collectAsList()));
    }

    @Test
    void everyLengthHasTheSameChoiceOfAccounts() {
        var starts = spark.sql("""
                SELECT DISTINCT accounts[0] FROM paths(TABLE(paid), 'from', 'pay ee',
                    from => TABLE(SELECT 'n' || id % 9 FROM range(0, 900, 1, 4) ORDER BY rand() LIMIT 1))""");
        assertEquals(1, starts.count());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "NULL",
                "time => 'day'",
                "time => 'day', window => INTERVAL 10 DAY",
                "time => 'day', window => INTERVAL 5 DAY, ordered => false",
                "amount => 'amount', tolerance => 0.1",
                "time => 'day', amount => 'amount', tolerance => 0.2"
            })
    void findsLongRingsThroughSomeAccountsInOneBlock(String options) {
        spark.sql("""
                CREATE OR REPLACE TEMP VIEW turning AS SELECT * FROM paid UNION ALL
                SELECT 100 + int(id), 'n' || (id + 3) % 6, 'n' || (id + 4) % 6, DATE '2026-01-01' + int(id), 100 - id FROM range(6)""");
        var sql = "SELECT accounts, hops.id FROM rings(TABLE(turning), 'from', 'pay ee', 6, " + options;
        var among = spark.sql(sql + ") WHERE arrays_overlap(accounts, array('n2', 'n5'))");
        var through = spark.sql(sql + ", through => array('n2', 'n5'))");
        var found = sorted(through.collectAsList());
        assertFalse(found.isEmpty());
        assertEquals(sorted(among.collectAsList()), found);
        assertEquals(among.schema(), through.schema());
        var counted = Outcome.of(spark, sql + ", through => 'n2')");
        assertEquals(1, counted.report().blocks().size());
    }

    static Stream<Arguments> traces() {
        Predicate<List<Hop>> fromOne = path -> path.get(0).src == 1;
        Predicate<List<Hop>> toTwoOrThree = path -> List.of(2, 3).contains(path.get(path.size() - 1).dst);
        Predicate<List<Hop>> bounded = eachLink((hop, next) ->
                        next.day > hop.day && next.amount <= hop.amount && next.amount * 10 >= hop.amount * 8)
                .and(path -> path.get(path.size() - 1).day - path.get(0).day <= 6);
        var bounds = "time => 'day', window => INTERVAL 6 DAY, amount => 'amount', tolerance => 0.2";
        return Stream.of(
                arguments("from => 'n1'", 1, 3, fromOne),
                arguments(
                        "from => TABLE(SELECT `from` FROM paid WHERE `from` = 'n1'), to => TABLE(FROM VALUES ('n2'), ('n3'), (NULL))",
                        1,
                        3,
                        fromOne.and(toTwoOrThree)),
                arguments("2, to => array('n2', 'n3')", 2, 2, toTwoOrThree),
                arguments("2, 4, from => 'n1', to => array('n2', 'n3')", 2, 4, fromOne.and(toTwoOrThree)),
                arguments("max_length => 5, to => array('n2', 'n3'), " + bounds, 1, 5, toTwoOrThree.and(bounded)));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("traces")
    void pathsAreThoseOfAWalk(String options, int shortest, int longest, Predicate<List<Hop>> qualifies) {
        var expected = new ArrayList<String>();
        List<List<Hop>> paths =
                HOPS.stream().filter(hop -> hop.src != hop.dst).map(List::of).toList();
        for (int length = 1; length <= longest; length++, paths = oneHopLonger(paths)) {
            for (var path : length < shortest
                    ? List.<List<Hop>>of()
                    : paths.stream().filter(qualifies).toList()) {
                var accounts =
                        Stream.concat(Stream.of(path.get(0).src), path.stream().map(Hop::dst));
                expected.add(length + " " + accounts.map(id -> "n" + id).toList()
                        + path.stream().map(Hop::id).toList());
            }
        }
        assertFalse(expected.isEmpty());
        var found = spark
                .sql("SELECT length, accounts, hops.id FROM paths(TABLE(paid), 'from', 'pay ee', " + options + ")")
                .collectAsList()
                .stream()
                .map(row -> row.getInt(0) + " " + row.getList(1) + row.getList(2));
        assertEquals(sorted(expected), sorted(found.toList()));
    }

    @Test
    void aListOfAccountsIsNeverTakenForAllOfThem() {
        var call = "FROM %s(TABLE(paid), 'from', 'pay ee'%s)";
        assertEquals(
                0, spark.sql(call.formatted("rings", ", through => array()")).count());
        assertEquals(
                0, spark.sql(call.formatted("paths", ", to => NULL::STRING")).count());
        Map.of("", "give the accounts to start from", ", from => 1", "put the account in quotes")
                .forEach((arguments, advice) -> {
                    var error =
                            assertThrows(AnalysisException.class, () -> spark.sql(call.formatted("paths", arguments)));
                    assertTrue(error.getMessage().contains(advice), error.getMessage());
                });
    }

    @Test
    void runsAsOneCubeJoinForEachLength() {
        var outcome = Outcome.of(spark, """
                WITH large AS (SELECT * FROM paid WHERE amount > 80)
                SELECT length, count(*) FROM rings(TABLE(large), 'from', 'pay ee', 3, 5) GROUP BY length""");
        assertEquals(3, outcome.assertOneRound().report().blocks().size());
    }

    /** New York's clocks went forward on 9 March 2025, and back on 2 November. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            TIMESTAMP | 2025-11-01T16:00:00Z | 2025-11-02T16:30:00Z | INTERVAL 24 HOUR          | 0
            TIMESTAMP | 2025-11-01T16:00:00Z | 2025-11-02T16:30:00Z | make_interval(0, 0, 0, 1) | 0
            TIMESTAMP | 2025-03-08T16:00:00Z | 2025-03-09T16:00:00Z | INTERVAL 1 DAY            | 1
            TIMESTAMP | 2025-10-05T16:00:00Z | 2025-11-05T16:30:00Z | INTERVAL 1 MONTH          | 1
            DATE      | 2025-03-09           | 2025-03-10           | INTERVAL 23 HOUR          | 0
            DATE      | 2025-11-02           | 2025-11-03           | INTERVAL 24 HOUR          | 1
            """)
    void aWindowKeepsItsLengthWhenTheClocksChange(String type, String out, String back, String window, int rings) {
        spark.conf().set("spark.sql.session.timeZone", "America/New_York");
        try {
            var sql = """
                    FROM rings(TABLE(VALUES (1, 2, %1$s '%2$s'), (2, 1, %1$s '%3$s') t(s, d, at)), 's', 'd', 2,
                               time => 'at', window => %4$s)""".formatted(type, out, back, window);
            assertEquals(rings, spark.sql(sql).collectAsList().size());
        } finally {
            spark.conf().set("spark.sql.session.timeZone", "UTC");
        }
    }

    @Test
    void aColumnsNameIsNeverReadAsSql() {
        var sql = "SELECT * FROM rings(TABLE(VALUES (1, 2), (2, 1) t(`a``\n |b`, `'--`)), :src, :dst, 2)";
        assertEquals(1, spark.sql(sql, Map.of("src", "a`\n |b", "dst", "'--")).count());
    }

    @Test
    void takesAClientsParameters() {
        var sql =
                "SELECT * FROM rings(TABLE(SELECT * FROM paid), 'from', 'pay ee', :k, amount => 'amount', tolerance => %s)";
        assertEquals(
                spark.sql(sql.formatted("0.1"), Map.of("k", 3)).count(),
                spark.sql(sql.formatted(":t"), Map.of("k", 3L, "t", 0.1)).count());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'paid', 'from', 'pay ee'                                            | write TABLE(name)
            TABLE(paid), 'from', 'to'                                           | no column 'to' among id, from
            TABLE(paid), 'from'                                                 | dst
            TABLE(paid), 'from', 'pay ee', 1                                    | from 2 to 16
            TABLE(paid), 'from', 'pay ee', 3, 1000                              | from 2 to 16
            TABLE(paid), 'from', 'pay ee', 5, 4                                 | below min_length
            TABLE(paid), 'from', 'pay ee', window => INTERVAL 1 DAY             | name the column of times
            TABLE(paid), 'from', 'pay ee', time => 'day', window => struct(1)   | give an interval or a number
            TABLE(paid), 'from', 'pay ee', tolerance => 0.1                     | name the column that the tolerance
            TABLE(paid), 'from', 'pay ee', amount => 'amount', tolerance => 5   | a fraction from 0 to 1
            TABLE(paid), 'from', 'pay ee', time => 'from'                       | holds STRING, not timestamps, dates or numbers
            TABLE(paid), 'from', 'pay ee', amount => 'from', tolerance => 0.1   | holds STRING, not numbers
            TABLE(SELECT *, 1 AS DAY FROM paid), 'from', 'pay ee', time => 'day' | several columns are named 'day'
            TABLE(paid), 'from', 'pay ee', tolerence => 0.1                     | `tolerance`
            """)
    void saysWhatIsWrongWithItsArguments(String arguments, String advice) {
        var error = assertThrows(AnalysisException.class, () -> spark.sql("SELECT * FROM rings(" + arguments + ")"));
        assertTrue(error.getMessage().contains(advice), error.getMessage());
    }

    /** A ring of two hops has the first value, and then the second. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            1; DECIMAL(38, 8);  0.12345678; 0.12345678; amount => 'v', tolerance => 0
            0; DECIMAL(38, 8);  0.12345678; 0.12345677; amount => 'v', tolerance => 0
            1; DECIMAL(38, 8);  0.12345678; 0.11728395; amount => 'v', tolerance => 0.05
            0; DECIMAL(38, 8);  0.12345678; 0.11728394; amount => 'v', tolerance => 0.05
            1; DECIMAL(38, 0);  99999999999999999999999999999999999999; 5e37; amount => 'v', tolerance => 0.5
            0; BIGINT;          1700000000000000000; 1700000001000000001; time => 'v', window => 1e9
            1; BIGINT;          1700000000000000001; 1700000001000000001; time => 'v', window => 1e9
            0; BIGINT;          1700000000000000000; 1700000000000000002; time => 'v', window => '1.5'
            0; DECIMAL(20, 9);  1700000000; 1700000000.100000001; time => 'v', window => 0.1D
            0; BIGINT;          10;         7;          amount => 'v', tolerance => 0.2999999999999999999999999
            1; DECIMAL(38, 8);  0.00000004; 1.00000004; time => 'v', window => 1
            0; DECIMAL(38, 8);  0.00000001; 1.00000002; time => 'v', window => 1
            1; DECIMAL(38, 38); 0.1;        0.9;        time => 'v', window => 5
            """)
    void everyDigitOfAWideDecimalCounts(long rings, String type, String first, String second, String arguments) {
        String hops = "SELECT id AS a, 1 - id AS b, CAST(if(id = 0, '%s', '%s') AS %s) AS v FROM range(2)"
                .formatted(first, second, type);
        assertEquals(
                rings,
                spark.sql("FROM rings(TABLE(%s), 'a', 'b', 2, 2, %s)".formatted(hops, arguments))
                        .count());
    }

    private static List<List<Hop>> oneHopLonger(List<List<Hop>> paths) {
        return paths.stream()
                .flatMap(path -> HOPS.stream()
                        .filter(next -> next.src == path.get(path.size() - 1).dst && next.src != next.dst)
                        .filter(next -> path.stream().noneMatch(hop -> hop.src == next.dst))
                        .map(next ->
                                Stream.concat(path.stream(), Stream.of(next)).toList()))
                .toList();
    }

    private static List<String> sorted(List<?> rows) {
        return rows.stream().map(Object::toString).sorted().toList();
    }

    private static void walk(List<Hop> path, int longest, Predicate<List<Hop>> qualifies, Set<List<Hop>> rings) {
        int here = path.get(path.size() - 1).dst;
        if (here == path.get(0).src && qualifies.test(path)) rings.add(fromLeastId(path));
        if (path.size() == longest || path.stream().anyMatch(hop -> hop.src == here)) return;
        for (Hop next : HOPS) {
            if (next.src == here)
                walk(Stream.concat(path.stream(), Stream.of(next)).toList(), longest, qualifies, rings);
        }
    }

    private static List<Hop> fromLeastId(List<Hop> ring) {
        var rotated = new ArrayList<>(ring);
        var ids = ring.stream().map(Hop::id).toList();
        Collections.rotate(rotated, -ids.indexOf(Collections.min(ids)));
        return rotated;
    }

    private static Predicate<List<Hop>> eachLink(BiPredicate<Hop, Hop> holds) {
        return ring -> IntStream.range(1, ring.size()).allMatch(i -> holds.test(ring.get(i - 1), ring.get(i)));
    }
}
