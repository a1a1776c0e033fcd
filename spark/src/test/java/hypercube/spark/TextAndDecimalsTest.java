package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.testing.KnownIssue;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first three accounts are one double. */
@Tag("slow")
class TextAndDecimalsTest {
    private static SparkSession mended;

    @BeforeAll
    static void fill() {
        mended = LocalSpark.mendedSession(LocalSpark.session());
        mended.sql("""
                SELECT id, CAST(12345678901234567890 + nullif(id, 3) AS DECIMAL(20)) AS acct, string(acct) AS text
                FROM range(4)""").createOrReplaceTempView("t");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            acct = '12345678901234567891';                                 [[1]]
            '12345678901234567891' <> acct;                                [[0], [2]]
            NOT acct <=> ' 12345678901234567891.0';                        [[0], [2], [3]]
            acct < '12345678901234567891';                                 [[0]]
            NOT acct > '12345678901234567890.5';                           [[0]]
            acct BETWEEN '12345678901234567891' AND '1e30';                [[1], [2]]
            acct < 'Infinity';                                             [[0], [1], [2]]
            acct <=> text;                                                 [[0], [1], [2], [3]]
            acct IN ('12345678901234567891', '7');                         [[1]]
            acct NOT IN ('12345678901234567891', 12345678901234567892);    [[0]]
            acct NOT IN ('12345678901234567891', '1e30');                  [[0], [2]]
            text = 12345678901234567892;                                   [[2]]
            EXISTS (SELECT 1 FROM t u WHERE u.text = t.acct AND u.id = 1); [[1]]
            CAST(acct AS DOUBLE) = '12345678901234567891';                 [[0], [1], [2]]
            """)
    void everyDigitCounts(String condition, String ids) {
        assertEquals(ids, rows("SELECT id FROM t WHERE " + condition));
    }

    @Test
    void soItDoesInAJoin() {
        assertEquals("[[0,0], [1,1], [2,2]]", rows("SELECT a.id, b.id FROM t a JOIN t b ON a.acct = b.text"));
    }

    @Test
    @KnownIssue(name = "text-subquery-meets-decimal-as-double", failsWith = "neighbours")
    void andInASubquerysList() {
        assertEquals("[[1]]", rows("SELECT id FROM t WHERE acct IN (SELECT text FROM t WHERE id = 1)"), "neighbours");
    }

    private static String rows(String sql) {
        return mended.sql(sql + " ORDER BY 1").collectAsList().toString();
    }
}
