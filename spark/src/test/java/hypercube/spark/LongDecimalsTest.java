package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Decimals that Spark by itself rounds or loses as it negates or casts them. */
@Tag("slow")
class LongDecimalsTest {
    private static final String TABLE = """
            WITH t AS (SELECT cast(repeat(id, 36) AS DECIMAL(38)) AS ones, 10 - int(id) * 0.000000000000000001 AS nines, cent
                       FROM (SELECT /*+ REPARTITION(2) */ id, int(id) * 0.01 AS cent FROM range(1, 2)))
            """;

    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            111; SELECT right(string(-ones), 3) FROM t
            111; SELECT right(string(abs(0 - ones)), 3) FROM t
            789; SELECT right(string(abs(-123456789123456789123456789123456789)), 3)
            789; SELECT right(string(x), 3) FROM VALUES (abs(-123456789123456789123456789123456789)) v(x)
            9;   SELECT cast(nines AS INT) FROM t
            9;   SELECT try_cast(nines AS TINYINT) FROM t
            0;   SELECT try_cast(cast(cent AS DECIMAL(38, 19)) AS BIGINT) FROM t
            0;   SELECT array_max(try_cast(array(cast(cent AS DECIMAL(38, 19))) AS ARRAY<INT>)) FROM t
            9;   SELECT array_max(cast(array(nines) AS ARRAY<SMALLINT>)) FROM t
            9;   SELECT cast(map(1, struct(nines)) AS MAP<INT, STRUCT<n: INT>>)[1].n FROM t
            """)
    void isRightOnlyWithOurMends(String row, String query) {
        SparkSession mended = LocalSpark.session();
        assertEquals(List.of(row), Answer.of(mended.sql(TABLE + query)).rows());
        assertNotEquals(
                List.of(row),
                Answer.of(LocalSpark.stockSession(mended).sql(TABLE + query)).rows());
    }
}
