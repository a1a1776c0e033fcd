package hypercube.gateway.result;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Test;

class ColumnNamesTest {
    @Test
    void aRepeatedColumnTakesNoOthersName() {
        var schema = StructType.fromDDL("src INT, src INT, SRC_1 INT, src INT");
        assertEquals(
                List.of("src", "src_2", "SRC_1", "src_3"),
                List.of(ColumnNames.distinct(schema).fieldNames()));
    }
}
