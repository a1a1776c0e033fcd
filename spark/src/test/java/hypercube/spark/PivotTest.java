package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class PivotTest {
    /** The three keys have the amounts 1, 2 and 4. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', quoteCharacter = '"', textBlock = """
            3 | 4;     k COLLATE UTF8_LCASE;        'WIRE';        'wire'; NULL;  'wire', NULL
            3 | 3;     k COLLATE UTF8_LCASE;        'WIRE';        'wire'; 'x';   'wire' AS a, 'Wire' AS b
            3;         k COLLATE UTF8_BINARY_RTRIM; 'a ';          'a';    'b';   'a'
            3 | 4 | 3; k;                           1;             1;      2;     1 AS a, 2 AS b, 1 AS c
            3 | NULL;  k;                           X'01';         X'01';  X'02'; X'01' AS a, X'03' AS b
            1 | 6;     k;                           double('NaN'); -0D;    0D;    double('NaN') AS a, -0D AS b
            3;         k;                           array(1);      array(1); NULL; array(1) AS a
            """)
    void aCellHasTheRowsThatEqualItsValue(String row, String key, String one, String two, String four, String values) {
        assertRow(row, """
                SELECT * FROM (SELECT %s AS k, amount FROM VALUES (%s, 1), (%s, 2), (%s, 4) v(k, amount))
                PIVOT (sum(amount) FOR k IN (%s))""".formatted(key, one, two, four, values));
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            2 | 0;            count(amount)
            2 | 0;            count(DISTINCT amount)
            1 | 0;            count_if(amount > 1)
            2 | 0;            approx_count_distinct(amount)
            2 | 0;            size(collect_set(amount))
            3 | -1;           coalesce(sum(amount), -1)
            NULL | 0;         nullif(count(amount), 2)
            1.0 | NULL;       count(amount) / count(*)
            2 | 3 | 0 | NULL; count(*) AS n, sum(amount) AS total
            """)
    void anEmptyCellIsTheAggregateOfNoRows(String row, String aggregates) {
        assertRow(row, """
                SELECT * FROM VALUES ('wire', 1), ('wire', 2) v(channel, amount)
                PIVOT (%s FOR channel IN ('wire', 'card'))""".formatted(aggregates));
    }

    @Test
    void anyValueIsOneOfTheCellsOwn() {
        assertRow("Ada | Ben | NULL", """
                SELECT * FROM VALUES ('wire', 'Ada'), ('card', 'Ben') v(channel, name)
                PIVOT (any_value(name) FOR channel IN ('wire', 'card', 'cash'))""");
    }

    @Test
    void cellsAreRightInAViewAndForADataFrame() {
        var session = LocalSpark.session();
        var rows = "SELECT src, c COLLATE UTF8_LCASE AS c FROM VALUES (7, 'WIRE'), (7, 'wire') v(src, c)";
        session.sql("CREATE TEMPORARY VIEW cells AS SELECT * FROM (%s) PIVOT (count(*) FOR c IN ('Wire', 'card'))"
                .formatted(rows));
        var frame = session.sql(rows)
                .groupBy("src")
                .pivot("c", List.<Object>of("Wire", "card"))
                .count();
        assertEquals(List.of("7 | 2 | 0"), Answer.of(session.table("cells")).rows());
        assertEquals(List.of("7 | 2 | 0"), Answer.of(frame.where("card = 0")).rows());
    }

    private static void assertRow(String row, String query) {
        assertEquals(List.of(row), Answer.of(LocalSpark.session().sql(query)).rows(), query);
    }
}
