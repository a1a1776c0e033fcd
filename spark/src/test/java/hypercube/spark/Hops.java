package hypercube.spark;

import hypercube.spark.fuzz.Snapshots;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A table of payments for a reduction to thin. Half of the hops lie in triangles, and the others in one long path. */
final class Hops {
    static final int ROWS = 12_000;
    static final int SPLITS = 6;

    /** The triangles that begin at one account in fifty. */
    static final String RING = """
            FROM hops a JOIN hops b ON b.src = a.dst AND b.day BETWEEN a.day - 5 AND a.day + 5
            JOIN hops c ON c.src = b.dst AND c.dst = a.src AND a.id % 50 = 0""";

    private Hops() {}

    static Dataset<Row> rows(SparkSession spark) {
        return spark.sql("""
                SELECT *, 'GB' || src AS payer, 'GB' || dst AS payee FROM (
                  SELECT id, nullif(id, 300) AS src, nullif(if(id < 6000, id - id %% 3 + (id + 1) %% 3, id + 1), 300) AS dst,
                    CAST(id %% 7 AS INT) AS day, CAST(id DIV 3 %% 2 AS INT) AS currency
                  FROM range(%d))""".formatted(ROWS));
    }

    /** New snapshots, of which there is no layout yet. Some accounts have two flags, and one flag has no account. */
    static void defineIn(SparkSession spark) {
        Snapshots.hold(rows(spark), SPLITS).createOrReplaceTempView("hops");
        Snapshots.hold(spark.sql("SELECT nullif(id * 4 % 8000, 8) AS account, id AS flag FROM range(2500)"), 2)
                .createOrReplaceTempView("flags");
    }
}
