package hypercube.store.input;

import java.io.IOException;
import java.io.Reader;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Passes text on unchanged, and notes where it has {@code \r\r\n}. Windows makes that of a {@code \r\n} written in text mode,
 * and a parser finds an empty line in it.
 */
final class DoubledLineEnds extends Reader {
    private final Reader text;

    /** The position of each second return that the parser has not passed yet. */
    private final Queue<Long> middles = new ArrayDeque<>();

    private long position;
    private int returns;

    DoubledLineEnds(Reader text) {
        this.text = text;
    }

    /** Whether a record that starts here is only the rest of a line end. Positions must be asked in their order. */
    boolean continuesAt(long start) {
        while (!middles.isEmpty() && middles.peek() < start) {
            middles.remove();
        }
        return !middles.isEmpty() && middles.peek() == start;
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        int count = text.read(into, offset, length);
        for (int at = offset; at < offset + count; at++, position++) {
            if (returns > 1 && into[at] == '\n') {
                middles.add(position - 1);
            }
            returns = into[at] == '\r' ? returns + 1 : 0;
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        text.close();
    }
}
