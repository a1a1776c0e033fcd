package hypercube.spark;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;

import java.io.IOException;
import java.util.Map;
import java.util.function.Function;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.graphframes.GraphFrame;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Programs written for plain Spark run as one round, unchanged. The times are printed for the reader, not asserted. */
@Tag("slow")
class DataFramesTest {
    @Test
    void graphFramesMotif() throws IOException {
        compare("GraphFrames' triangle motif", spark -> {
            var accounts = spark.table("accounts").withColumnRenamed("account_id", "id");
            return GraphFrame.apply(accounts, spark.table("transfers"))
                    .find("(a)-[]->(b); (b)-[]->(c); (c)-[]->(a)")
                    .groupBy("a.country", "b.kind")
                    .agg(expr("count(*)"), expr("sum(c.risk_score)"));
        });
    }

    @Test
    void dataFrameJoins() throws IOException {
        compare("A triangle of DataFrame joins", spark -> {
            var transfers = spark.table("transfers");
            return transfers
                    .as("x")
                    .join(transfers.as("y"), col("x.dst").equalTo(col("y.src")))
                    .where("y.ts > x.ts")
                    .withColumn("lost", expr("x.amount - y.amount"))
                    .join(transfers.as("z"), expr("z.src = y.dst AND z.dst = x.src"))
                    .select("x.transfer_id", "z.channel", "lost");
        });
    }

    private static void compare(String name, Function<SparkSession, Dataset<Row>> program) throws IOException {
        var without = Tidemark.session(Map.of("spark.hypercube.enabled", false));
        var with = Tidemark.session(Map.of());
        long start = System.nanoTime();
        var outcome = Outcome.of(with, () -> program.apply(with));
        long middle = System.nanoTime();
        var expected = Answer.of(program.apply(without));
        System.out.printf(
                "%s, %,d transfers: %.1f s with the extension, %.1f s without%n",
                name, Tidemark.TRANSFERS, (middle - start) / 1e9, (System.nanoTime() - middle) / 1e9);
        outcome.assertAnswer(expected).assertOneRound();
    }
}
