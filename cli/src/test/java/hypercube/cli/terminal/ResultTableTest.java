package hypercube.cli.terminal;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.math.BigDecimal;
import java.util.List;
import org.apache.spark.sql.RowFactory;
import org.junit.jupiter.api.Test;

class ResultTableTest {
    private final ResultTable table = ResultTable.of(
            List.of("name", "amount", "name"),
            List.of(
                    RowFactory.create("東京, \"x\"", new BigDecimal("1200.50"), "2026-12-29 06:00:00"),
                    RowFactory.create("", null, "a\n\033b")));

    @Test
    void drawnColumnsLineUpAndControlCharactersAreDisarmed() {
        assertEquals("""
                ┌───────────┬─────────┬─────────────────────┐
                │ name      │  amount │ name                │
                ├───────────┼─────────┼─────────────────────┤
                │ 東京, "x" │ 1200.50 │ 2026-12-29 06:00:00 │
                │           │    NULL │ a\\n b               │
                └───────────┴─────────┴─────────────────────┘
                """, table.in(ResultTable.OutputFormat.TABLE));
    }

    @Test
    void csvTellsNullFromEmpty() {
        assertEquals(
                "name,amount,name\n\"東京, \"\"x\"\"\",1200.50,2026-12-29 06:00:00\n\"\",,\"a\n\033b\"\n",
                table.in(ResultTable.OutputFormat.CSV));
    }

    @Test
    void aNumberedNameTakesNoOtherColumnsName() {
        var result = ResultTable.of(List.of("a", "a_3", "a", "a", "a_4"), List.of(RowFactory.create(1, 2, 3, 4, 5)));
        assertEquals(
                "[{\"a\":1,\"a_3\":2,\"a_3_3\":3,\"a_4_4\":4,\"a_4\":5}]\n", result.in(ResultTable.OutputFormat.JSON));
    }

    @Test
    void jsonKeepsBothColumnsOfOneName() {
        assertEquals("""
                [{"name":"東京, \\"x\\"","amount":1200.50,"name_3":"2026-12-29 06:00:00"},
                 {"name":"","amount":null,"name_3":"a\\n\\u001Bb"}]
                """, table.in(ResultTable.OutputFormat.JSON));
    }
}
