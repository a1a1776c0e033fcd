package hypercube.gateway.internals;

import java.util.Arrays;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructType;

/** About how much heap Spark Connect takes to make an answer of rows that the gateway has gathered, beside their own bytes. */
final class AnswerSize {
    private static final int BYTES_OF_A_ROW_OBJECT = 48;

    /** A cell of a table becomes a string, and another when it is cut or escaped, and each is in a list. */
    private static final int BYTES_OF_A_CELL = 128;

    /** A growing builder, its string, that string's UTF-8, a row, an Arrow vector, a batch and a response. */
    private static final int COPIES_OF_A_TABLE = 10;

    /** A command's answer is one Arrow batch, which the client then sends back to read it. */
    private static final int COPIES_IN_A_COMMAND = 8;

    /** The markup of a cell in HTML. */
    private static final int BORDER_CHARACTERS = 9;

    private AnswerSize() {}

    static boolean isTable(Relation asked) {
        return asked.hasShowString() || asked.hasHtmlString();
    }

    /** @param asked the root of the request's plan, which is empty for a command */
    static long of(Relation asked, Iterable<InternalRow> rows, StructType schema) {
        long count = 0;
        long bytes = 0;
        var widths = new long[schema.size()];
        boolean isTable = isTable(asked);
        for (InternalRow row : rows) {
            count++;
            bytes += ((UnsafeRow) row).getSizeInBytes();
            for (int column = 0; isTable && column < widths.length; column++) {
                if (schema.apply(column).dataType() instanceof StringType && !row.isNullAt(column)) {
                    widths[column] =
                            Math.max(widths[column], row.getUTF8String(column).numBytes());
                }
            }
        }
        int copies = asked.equals(Relation.getDefaultInstance()) ? COPIES_IN_A_COMMAND : 1;
        long ofRows = copies * bytes + count * BYTES_OF_A_ROW_OBJECT;
        return isTable
                ? ofRows + count * (widths.length * BYTES_OF_A_CELL + COPIES_OF_A_TABLE * rowCharacters(asked, widths))
                : ofRows;
    }

    /** A cell is padded to the longest of its column, or in a vertical table to the longest of all. */
    private static long rowCharacters(Relation asked, long[] widths) {
        int truncate = asked.hasShowString()
                ? asked.getShowString().getTruncate()
                : asked.getHtmlString().getTruncate();
        long widest = Arrays.stream(widths).max().orElse(0);
        return Arrays.stream(widths)
                .map(width -> asked.getShowString().getVertical() ? 2 * widest : width)
                .map(width -> BORDER_CHARACTERS + (truncate > 0 ? Math.min(width, truncate) : width))
                .sum();
    }
}
