package hypercube.core.vector.keys;

import hypercube.core.tile.WordColumn;
import hypercube.core.vector.RowBatch;
import hypercube.core.vector.ValueKind;
import java.util.Arrays;
import java.util.List;

/** The columns of an operator's input that make up a key, and their kinds. */
public record KeyColumns(int[] columns, List<ValueKind> kinds) {

    public static KeyColumns of(List<ValueKind> inputKinds, int... columns) {
        return new KeyColumns(
                columns, Arrays.stream(columns).mapToObj(inputKinds::get).toList());
    }

    public WordColumn[] values(RowBatch batch) {
        var values = new WordColumn[columns.length];
        for (int key = 0; key < values.length; key++) {
            values[key] = batch.values(columns[key]);
        }
        return values;
    }

    public boolean equal(RowBatch left, int leftRow, RowBatch right, int rightRow) {
        boolean equal = true;
        for (int key = 0; equal && key < columns.length; key++) {
            int column = columns[key];
            equal = ValueOrder.equal(kinds.get(key), left.values(column), leftRow, right.values(column), rightRow);
        }
        return equal;
    }
}
