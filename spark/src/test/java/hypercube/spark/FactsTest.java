package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.ScanEstimate;
import hypercube.spark.fuzz.Snapshots;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every account both pays and is paid, so only a bound on the converted amounts thins a path. A few rates are missing. */
@Tag("slow")
class FactsTest {
    private static final int ROWS = 6000;
    private static final int FEW_SURVIVORS = ROWS / 3;
    private static final String RATE = " rates r ON r.currency = t.currency AND r.day = CAST(t.sent AS DATE)";

    private final SparkSession spark = LocalSpark.session(Map.of("spark.hypercube.eager", true));

    @BeforeEach
    void defineTables() {
        Snapshots.define(spark, "t", """
            SELECT id, id %% 1000 AS src, pmod(hash(id), 1000) AS dst, nullif('C' || id %% 7, 'C6') AS currency,
              timestamp_seconds(pmod(hash(id, 1), 86400 * 9)) AS sent, CAST(id %% 13 AS INT) AS units,
              CAST(nullif(pmod(hash(id, 2), 100000), 7) / 100 AS DECIMAL(14, 2)) AS amount
            FROM range(%d)""".formatted(ROWS));
        Snapshots.define(spark, "rates", """
            SELECT 'C' || id % 6 AS currency, date_from_unix_date(CAST(id DIV 6 AS INT)) AS day,
              CAST(0.5 + pmod(hash(id), 999983) / 1e6 AS DECIMAL(9, 6)) AS rate
            FROM range(60) WHERE id % 11 > 0""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "t.amount * r.rate AS usd FROM t JOIN" + RATE,
                "round(t.amount * r.rate, 2) AS usd FROM t JOIN" + RATE,
                "t.amount * coalesce(r.rate, 1) AS usd FROM t LEFT JOIN" + RATE,
                "CAST(t.amount AS DOUBLE) / r.rate AS usd FROM t JOIN" + RATE,
                "CASE WHEN t.currency = 'C0' THEN t.amount ELSE t.amount * r.rate END AS usd FROM t LEFT JOIN" + RATE,
                "t.amount * r.rate AS usd FROM t JOIN rates r ON r.currency = t.currency AND r.day = DATE '1970-01-05'",
                "t.amount * (t.units + 1) AS usd FROM t"
            })
    void aBoundSeesThroughALookupOrAProduct(String hop) {
        long left = survivors(path(hop));
        assertTrue(left < FEW_SURVIVORS, left + " survivors");
    }

    @ParameterizedTest
    @ValueSource(strings = {"t.amount * r.rate > 1200", "t.amount < r.rate * 50", "t.amount % r.rate < 0.05"})
    void soDoesAFilter(String filter) {
        assertTrue(survivors("SELECT count(*), sum(t.id) FROM t JOIN" + RATE + " WHERE " + filter) < ROWS / 5);
    }

    /** The two joins have the same condition, and yet not the same partner. */
    @Test
    void aLookupThatFindsSeveralPartnersIsNoFact() {
        survivors("""
            SELECT count(*), sum(a.id), sum(b.id) FROM t a JOIN t b ON b.src = a.dst
            JOIN rates p ON p.currency = a.currency AND p.day < DATE '1970-01-04'
            JOIN rates q ON q.currency = a.currency AND q.day < DATE '1970-01-04'
            WHERE b.amount < a.amount + 900 * p.rate - 900 * q.rate""");
    }

    /** The second lookup's key is the first column of one small table, and that of the other means something else. */
    @ParameterizedTest
    @ValueSource(strings = {"coalesce(z.risk, 1) = 1", "t.units > coalesce(z.risk, 0) * 20 - 10"})
    void aLookupByAColumnOfAnotherLookupKeepsTheTwoTablesApart(String test) {
        Snapshots.define(spark, "periods", """
            SELECT id % 4 AS zone, 'C' || id DIV 2 AS currency, id * 80 AS most,
              timestamp_seconds(id % 2 * 400000) AS since, timestamp_seconds(id % 2 * 400000 + 400000) AS upto
            FROM range(12)""");
        Snapshots.define(spark, "zones", """
            SELECT * FROM VALUES (0L, 0L, 2, 1), (0L, 1L, 0, 1), (1L, 2L, 1, 1), (1L, 3L, 1, 0)
              AS zones(parent, zone, risk, live)""");
        survivors("""
            SELECT count(*), sum(t.id), sum(z.parent) FROM t
            JOIN periods p ON p.currency = t.currency AND t.sent >= p.since AND t.sent < p.upto
            LEFT JOIN zones z ON z.zone = p.zone AND z.live = 1
            WHERE t.amount > p.most AND\s""" + test);
    }

    @Test
    void aFactRaisesNoErrorForARowThatNoQueryWants() {
        spark.conf().set("spark.sql.ansi.enabled", true);
        survivors(path("t.amount / t.units AS usd FROM t WHERE t.units <> 0"));
        survivors(path("t.amount / t.units * r.rate AS usd FROM t JOIN" + RATE + " WHERE t.units <> 0"));
    }

    /** Zeros are errors under ANSI, and nulls without it. A payment's day, and so its rate, depends on the zone. */
    @Test
    void queriesUnderOtherSettingsShareNoFact() {
        var sql = path("t.amount / t.units * r.rate AS usd FROM t JOIN" + RATE + " WHERE t.units <> 0");
        for (String zone : List.of("UTC", "Pacific/Auckland", "America/Los_Angeles", "UTC")) {
            for (boolean isAnsi : List.of(false, true)) {
                spark.conf().set("spark.sql.session.timeZone", zone);
                spark.conf().set("spark.sql.ansi.enabled", isAnsi);
                assertEquals(!isAnsi, survivors(sql) < FEW_SURVIVORS);
            }
        }
    }

    @Test
    void aNewVersionOfTheSmallTableHasFactsOfItsOwn() {
        var sql = path("t.amount * r.rate AS usd FROM t JOIN" + RATE);
        survivors(sql);
        Snapshots.define(spark, "rates", "SELECT currency, day, CAST(2 - rate AS DECIMAL(9, 6)) AS rate FROM rates");
        assertTrue(survivors(sql) < FEW_SURVIVORS);
    }

    /** A sixth of the payments come from one account, whose key is heavy. Some accounts are missing, and some have no owner. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN accounts b ON b.id = p.dst WHERE a.owner = b.owner",
                "JOIN accounts b ON p.dst = b.id AND b.town = a.town",
                "JOIN accounts b ON b.id = p.dst WHERE a.most > b.most + 800",
                "WHERE p.amount > a.most + 800",
                "WHERE abs(p.amount - a.most) < 10 AND a.owner > 3"
            })
    void aFilterSeesThroughALookupInALargeTable(String rest) {
        defineAccounts("range(1000) WHERE id % 17 <> 3");
        var scans = scans("SELECT count(*), sum(p.id), sum(a.most) FROM p JOIN accounts a ON a.id = p.src " + rest);
        assertTrue(scans.get(0).filteredRows() < ROWS / 10, scans.toString());
        assertTrue(scans.get(0).rows() > 0, scans.toString());
    }

    @Test
    void soDoesABound() {
        defineAccounts("range(1000)");
        assertTrue(survivors("""
            WITH hop AS (SELECT p.*, p.amount * a.most AS usd FROM p JOIN accounts a ON a.id = p.src)
            SELECT a.id, b.id FROM hop a JOIN hop b ON b.src = a.dst AND b.usd BETWEEN a.usd * 0.99 AND a.usd""") < FEW_SURVIVORS);
    }

    /** The owner 9 has a limit that overflows, and no query wants it. The heavy account has NULLs and a NaN. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "JOIN accounts a ON a.id = p.src WHERE a.owner <> 9 AND a.most * 10 < p.id - 5000",
                "JOIN accounts a ON a.id = p.src AND a.owner <> 9 WHERE coalesce(a.wide, 0) + p.amount > 1700",
                "JOIN accounts a ON a.id = p.src JOIN accounts b ON b.id = p.dst WHERE a.share = b.share",
                "JOIN accounts a ON a.id = p.src JOIN accounts b ON b.id = p.dst WHERE a.town = b.town",
                "JOIN accounts a ON a.id = p.src JOIN accounts b ON b.id = p.dst WHERE a.owner <=> b.owner",
                "JOIN accounts a ON a.id <=> p.src WHERE p.amount > a.wide + 800",
                "JOIN accounts a ON a.id = p.dst LEFT JOIN accounts b ON b.id = p.src WHERE coalesce(b.owner, 3) = a.owner"
            })
    void oddKeysAndValuesOfALargeTableChangeNoAnswer(String rest) {
        spark.conf().set("spark.sql.ansi.enabled", true);
        Snapshots.define(
                spark,
                "p",
                "SELECT id, if(id % 6 = 0, 0, nullif(src, 5)) AS src, nullif(dst, 8) AS dst, amount FROM t");
        Snapshots.define(spark, "accounts", """
            SELECT CAST(nullif(id, 11) AS INT) AS id, nullif(id % 50, 0) AS owner,
              (if(id % 2 = 0, 'T', 't') || id % 41) COLLATE UTF8_LCASE AS town,
              if(id % 50 = 9, 9000000000000000000, id % 90) AS most, CAST(nullif(id, 0) AS DECIMAL(30, 8)) AS wide,
              CASE id % 30 WHEN 0 THEN double('NaN') WHEN 1 THEN double('-0.0') WHEN 2 THEN 0D ELSE double(id) END AS share
            FROM range(1000) WHERE id % 17 <> 3""");
        var sql = "SELECT count(*), sum(p.id), sum(a.id) FROM p " + rest;
        Outcome.inABatch(spark, sql).assertAnswer(Outcome.pairwise(spark, sql));
    }

    /** Only one shard finds the two partners, and all must do without the fact. */
    @ParameterizedTest
    @ValueSource(strings = {"0", "501"})
    void aLargeTableWithOneRepeatedKeyGivesNoFact(String key) {
        defineAccounts("range(1000)");
        Snapshots.define(spark, "accounts", "FROM accounts UNION ALL SELECT " + key + ", 1, 'T', -900");
        survivors("SELECT count(*), sum(p.id) FROM p JOIN accounts a ON a.id = p.src WHERE p.amount > a.most + 800");
    }

    @Test
    void rowsThatAreAddedToEitherTableAreLookedUpAnew() {
        defineAccounts("range(900)");
        var sql = "SELECT count(*), sum(p.id) FROM p JOIN accounts a ON a.id = p.src WHERE p.amount > a.most + 800";
        survivors(sql);
        Snapshots.define(spark, "accounts", "FROM accounts UNION ALL SELECT 950, 1, 'T', -900");
        survivors(sql);
        Snapshots.define(spark, "p", "FROM p UNION ALL SELECT 7000, 950, 1, 5");
        survivors(sql);
        Snapshots.define(spark, "accounts", "FROM accounts UNION ALL SELECT 950, 2, 'T', -900");
        survivors(sql);
    }

    private void defineAccounts(String from) {
        Snapshots.define(spark, "p", "SELECT id, if(id % 6 = 0, 0, src) AS src, dst, amount FROM t");
        Snapshots.define(spark, "accounts", """
            SELECT CAST(id AS INT) AS id, nullif(pmod(hash(id), 50), 7) AS owner, 'T' || nullif(id % 41, 5) AS town,
              pmod(hash(id, 3), 1000) * sign(id) :: INT AS most FROM\s""" + from);
    }

    private static String path(String hop) {
        return "WITH hop AS (SELECT t.id, t.src, t.dst, " + hop + ") SELECT a.id, b.id FROM hop a JOIN hop b"
                + " ON b.src = a.dst AND b.usd BETWEEN a.usd * 0.98 AND a.usd";
    }

    /** Checks the answer too. */
    private long survivors(String sql) {
        return scans(sql).stream().mapToLong(scan -> scan.rows()).sum();
    }

    private List<ScanEstimate> scans(String sql) {
        var expected = Outcome.pairwise(spark, sql);
        var scans = Outcome.inABatch(spark, sql)
                .assertAnswer(expected)
                .report()
                .estimate()
                .scans();
        assertTrue(scans.size() > 0, "It was not reduced");
        return scans;
    }
}
