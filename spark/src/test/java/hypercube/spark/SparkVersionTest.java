package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Answers that are wrong in a Spark older than 4.1.4. */
@Tag("slow")
class SparkVersionTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            10; WITH s AS (SELECT id, uuid() AS u FROM range(100000)) SELECT int(round(count(u) / 2000)) FROM (SELECT * FROM s WHERE rand() < 0.1 UNION ALL SELECT * FROM s WHERE rand() < 0.1)
            2;  SELECT regexp_instr(concat('😀', id), '0') FROM range(1)
            1;  SELECT size(array_distinct(array(id * 0D, id * -0.0D))) FROM range(1, 2)
            """)
    void isRight(String row, String query) {
        assertEquals(List.of(row), Answer.of(LocalSpark.session().sql(query)).rows());
    }
}
