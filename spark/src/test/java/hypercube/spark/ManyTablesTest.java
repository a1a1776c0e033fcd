package hypercube.spark;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A block of 64 tables is still one round. */
@Tag("slow")
class ManyTablesTest {
    private static final int TABLES = 64;

    /**
     * The table has cycles of 64 among the numbers below 640, and a path through the 100 numbers after them. {@code #}
     * stands for an atom, and {@code <} for the one before it.
     */
    @ParameterizedTest(name = "{0}")
    @CsvSource(delimiter = '|', textBlock = """
            ring          | steps                               | #.src = <.dst                    | t63.dst = t0.src | 640
            chain         | steps                               | #.src = <.dst                    | true             | 677
            star          | steps                               | #.src = t0.src                   | true             | 740
            unlike tables | (SELECT * FROM steps WHERE src > -?) | #.src = <.dst                    | t63.dst = t0.src | 640
            banded ring   | steps                               | #.src = <.dst AND #.src > <.src  | t63.dst = t0.src | 10
            """)
    void joinsInOneRound(String shape, String table, String link, String closing, String rows) {
        var spark = LocalSpark.session(Map.of("spark.hypercube.workers", 64));
        spark.sql("""
                CREATE TEMP VIEW steps AS
                SELECT id AS src, if(id < 640 AND id % 64 = 63, id - 63, id + 1) AS dst FROM range(0, 740, 1, 2)""");
        var joins = IntStream.range(1, TABLES)
                .mapToObj(i -> "JOIN %s # ON %s"
                        .formatted(table, link)
                        .replace("?", "" + i)
                        .replace("#", "t" + i)
                        .replace("<", "t" + (i - 1)))
                .collect(joining("\n"));
        var outcome = Outcome.of(spark, "SELECT count(*) FROM steps t0 %s WHERE %s".formatted(joins, closing))
                .assertAnswer(new Answer(List.of(rows)))
                .assertOneRound();
        assertEquals(TABLES, outcome.report().estimate().blocks().get(0).atoms().size());
    }
}
