package hypercube.store.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;

/** What a quotation mark means in a CSV file. */
enum CsvQuotes {
    /** RFC 4180: quotes enclose a field, and a quote inside it is doubled. */
    DOUBLED,
    /** As Spark writes: inside quotes a backslash stands before a quote or a backslash, and elsewhere it is text. */
    BACKSLASH,
    /** A quote is text like any other. */
    NONE;

    /** The text, with backslash escapes rewritten as RFC 4180 has them. Commons CSV would also undo them outside quotes. */
    InputStream standardised(InputStream text) {
        return this == BACKSLASH ? new UnescapingStream(text) : text;
    }

    private static final class UnescapingStream extends InputStream {
        private final InputStream text;
        private boolean quoted;
        private int held = -1;

        UnescapingStream(InputStream text) {
            this.text = new BufferedInputStream(text);
        }

        @Override
        public int read() throws IOException {
            if (held >= 0) {
                int next = held;
                held = -1;
                return next;
            }
            int next = text.read();
            quoted ^= next == '"';
            if (!quoted || next != '\\') {
                return next;
            }
            int escaped = text.read();
            held = escaped == '\\' ? -1 : escaped;
            return escaped == '"' ? escaped : next;
        }

        /** The inherited method would take a failure after the first byte for the end of the text. */
        @Override
        public int read(byte[] into, int offset, int length) throws IOException {
            for (int count = 0; count < length; count++) {
                int next = read();
                if (next < 0) {
                    return count == 0 ? -1 : count;
                }
                into[offset + count] = (byte) next;
            }
            return length;
        }

        @Override
        public void close() throws IOException {
            text.close();
        }
    }
}
