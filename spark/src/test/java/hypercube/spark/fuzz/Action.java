package hypercube.spark.fuzz;

import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.junit.jupiter.api.Assertions.assertEquals;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;

/** Ways to get all the rows of a DataFrame. Most make several plans or several jobs of it. */
enum Action {
    COLLECT,
    COUNT_AND_COLLECT,
    ITERATE,
    TAKE,
    RDD,
    CACHE,
    CHECKPOINT,
    SPLIT,
    PIVOT,
    WRITE;

    static Action draw(Dice dice) {
        return dice.chance(0.75) ? COLLECT : dice.pick(values());
    }

    /** @param folder where files may be written; it does not exist yet */
    List<Row> rows(Dataset<Row> query, Path folder) {
        return switch (this) {
            case COLLECT -> query.collectAsList();
            case COUNT_AND_COLLECT -> counted(query);
            case ITERATE -> Lists.newArrayList(query.toLocalIterator());
            case TAKE -> query.takeAsList(Court.MOST_ROWS + 1);
            case RDD -> query.javaRDD().collect();
            case CACHE -> {
                try {
                    yield counted(query.cache());
                } finally {
                    query.unpersist();
                }
            }
            case CHECKPOINT -> counted(query.localCheckpoint());
            case SPLIT ->
                Stream.of(numbered(query).randomSplit(new double[] {1, 2}, 0))
                        .flatMap(split -> split.collectAsList().stream())
                        .toList();
            case PIVOT -> pivoted(numbered(query));
            case WRITE -> {
                var named = numbered(query);
                named.write().parquet(folder.toString());
                yield query.sparkSession()
                        .read()
                        .schema(named.schema())
                        .parquet(folder.toString())
                        .collectAsList();
            }
        };
    }

    private static List<Row> counted(Dataset<Row> query) {
        long count = query.count();
        var rows = query.collectAsList();
        assertEquals(rows.size(), count, "count() differs from the rows collected");
        return rows;
    }

    /** Groups equal rows, counts them in a column that depends on the row, and repeats each as often as it was counted. */
    private static List<Row> pivoted(Dataset<Row> query) {
        int width = query.columns().length;
        var groups =
                query.groupBy(Stream.of(query.columns()).map(name -> col(name)).toArray(Column[]::new));
        var rows = new ArrayList<Row>();
        for (Row group : groups.pivot(expr("pmod(hash(c0), 3)")).count().collectAsList()) {
            var row = RowFactory.create(
                    IntStream.range(0, width).mapToObj(group::get).toArray());
            for (int i = width; i < group.size(); i++) {
                if (!group.isNullAt(i)) rows.addAll(Collections.nCopies((int) group.getLong(i), row));
            }
        }
        return rows;
    }

    /** Some actions need each column to have a name of its own. */
    private static Dataset<Row> numbered(Dataset<Row> query) {
        return query.toDF(IntStream.range(0, query.columns().length)
                .mapToObj(i -> "c" + i)
                .toArray(String[]::new));
    }
}
