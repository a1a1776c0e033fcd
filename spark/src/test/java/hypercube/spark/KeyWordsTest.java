package hypercube.spark;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static scala.jdk.javaapi.CollectionConverters.asScala;

import hypercube.core.tile.ColumnarRows;
import hypercube.core.tile.WordColumn;
import hypercube.core.tile.WordColumnBuilder;
import hypercube.spark.logical.TableKey;
import hypercube.spark.runtime.codegen.ColumnarRowView;
import hypercube.spark.runtime.codegen.KeyWords;
import java.util.List;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Test;
import scala.Tuple2;

/** Two tables meet in one shard only if their keys are hashed alike, whichever code does it for each. */
class KeyWordsTest {
    @Test
    void hashesStringsAndIntegersAsSparkDoes() {
        var strings = new WordColumnBuilder(0);
        var integers = new WordColumnBuilder(0);
        int size = 80;
        for (int row = 0; row < size; row++) {
            byte[] text = ("é".repeat(row / 2) + "x".repeat(row % 2)).getBytes(UTF_8);
            if (row % 7 == 6) strings.addNull();
            else strings.add(text, 0, text.length);
            if (row % 3 == 2) integers.addNull();
            else integers.add(40 - row);
        }
        var rows = new ColumnarRows(size, new WordColumn[] {strings.build(), integers.build()});
        var text = new Tuple2<Object, DataType>(0, DataTypes.StringType);
        var number = new Tuple2<Object, DataType>(1, DataTypes.IntegerType);
        for (var parts : List.of(List.of(text), List.of(text, number), List.of(number, text))) {
            var word = new TableKey(asScala(parts).toSeq()).word(ordinal -> ordinal);
            long[] words = KeyWords.of(word, rows);
            for (int row = 0; row < size; row++) {
                assertEquals(word.eval(new ColumnarRowView(rows).at(row)), words[row], parts + " in row " + row);
            }
        }
    }
}
