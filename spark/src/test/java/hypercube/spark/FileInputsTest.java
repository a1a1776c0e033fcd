package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Joins over a user's own files. */
@Tag("slow")
class FileInputsTest {
    private final SparkSession spark = LocalSpark.session(Map.of());

    @TempDir
    Path folder;

    @ParameterizedTest
    @CsvSource({"DROPMALFORMED, a.src", "PERMISSIVE, a._corrupt_record"})
    void aBadValueTouchesOnlyTheAliasThatReadsIt(String mode, String column) throws IOException {
        view("edges", mode);
        String sql = "SELECT %s, b.fee FROM edges a JOIN edges b ON a.dst = b.src".formatted(column);
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql)).assertOneRound();
    }

    @Test
    void aBadValueInXmlHidesNoKeyFromAnotherAlias() throws IOException {
        Path file = Files.writeString(
                folder.resolve("edges.xml"), "<all><ROW><src>1</src><fee>x</fee><dst>1</dst></ROW></all>");
        spark.read()
                .schema("src int, dst int, fee int")
                .option("rowTag", "ROW")
                .xml(file.toString())
                .createOrReplaceTempView("edges");
        String sql = "SELECT a.src, b.fee FROM edges a JOIN edges b ON a.dst = b.src";
        Outcome.of(spark, sql).assertAnswer(Outcome.pairwise(spark, sql)).assertOneRound();
    }

    @Test
    void aJoinListsItsFiles() throws IOException {
        view("one", "PERMISSIVE");
        view("other", "PERMISSIVE");
        String sql = "SELECT a.src FROM one a JOIN other b ON a.dst = b.src";
        var expected = Outcome.withoutEngine(spark, () -> Set.of(spark.sql(sql).inputFiles()));
        assertEquals(2, expected.size());
        assertEquals(expected, Set.of(spark.sql(sql).inputFiles()));
    }

    private void view(String name, String mode) throws IOException {
        Path file = Files.writeString(folder.resolve(name + ".csv"), "1,2,5\n2,3,x\n3,1,7\n");
        spark.read()
                .schema("src int, dst int, fee int, _corrupt_record string")
                .option("mode", mode)
                .csv(file.toString())
                .createOrReplaceTempView(name);
    }
}
