package hypercube.store.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.compress.CompressionCodec;
import org.apache.hadoop.io.compress.CompressionCodecFactory;

/**
 * A file of UTF-8 text after RFC 4180, with a header. An empty field is NULL, and {@code ""} is an empty string.
 *
 * @param partition the name and value of each column that its folders give
 */
record CsvFile(String path, List<String[]> partition) implements Serializable {
    private static final long PIECE_BYTES = 8 << 20;

    /** Whole records, which one task can read and still know their line numbers. */
    record Piece(CsvFile file, long start, long end, long firstLine) implements Serializable {}

    record Line(long number, String[] fields) {}

    static boolean isOne(FileStatus file) {
        return file.getPath().getName().matches("(?is).*\\.[ct]sv(\\.gz|\\.bz2)?");
    }

    /** Cuts the file at line ends outside quotes. Only a pass from its start can tell which those are. */
    List<Piece> pieces(Configuration hadoop) throws IOException {
        long pieceBytes = codec(hadoop) == null ? PIECE_BYTES : Long.MAX_VALUE;
        char delimiter = delimiter();
        List<Piece> pieces = new ArrayList<>();
        long position = 0, start = 0, line = 1, firstLine = 1, quoteLine = 0;
        boolean quoted = false, quoteMayOpen = true;
        byte[] buffer = new byte[1 << 16];
        try (InputStream in = open(0, hadoop)) {
            for (int length = in.read(buffer); length >= 0; position += length, length = in.read(buffer)) {
                for (int at = 0; at < length; at++) {
                    byte next = buffer[at];
                    if (next == '"' && (quoted || quoteMayOpen)) {
                        quoted = !quoted;
                        quoteLine = line;
                        quoteMayOpen = true; // A doubled quote closes the field and opens it again.
                        continue;
                    }
                    quoteMayOpen = next == delimiter || next == '\n' || next == '\r';
                    if (next == '\n') {
                        line++;
                        if (!quoted && position + at - start >= pieceBytes) {
                            pieces.add(new Piece(this, start, position + at + 1, firstLine));
                            start = position + at + 1;
                            firstLine = line;
                        }
                    }
                }
            }
        }
        if (quoted) {
            throw malformed(quoteLine, "a quote is never closed");
        }
        pieces.add(new Piece(this, start, position, firstLine));
        return pieces;
    }

    CodedException malformed(long line, String why) {
        return new CodedException(ErrorCode.MALFORMED_CSV, "%s, line %d: %s.".formatted(path, line, why));
    }

    /** The lines of one piece, the header among them. */
    final class Reader implements AutoCloseable {
        private final long firstLine;
        private final CSVParser parser;
        private final Iterator<CSVRecord> records;

        Reader(Piece piece, Configuration hadoop) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(delimiter())
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .get();
            try {
                InputStream bytes = BoundedInputStream.builder()
                        .setInputStream(open(piece.start, hadoop))
                        .setMaxCount(piece.end - piece.start)
                        .get();
                // Parsed byte for byte and decoded by the field, so that bad UTF-8 is reported with its line.
                this.parser = format.parse(new InputStreamReader(bytes, ISO_8859_1));
            } catch (IOException failure) {
                throw ReadErrorClassifier.file(path, failure);
            }
            this.records = parser.iterator();
            this.firstLine = piece.firstLine;
        }

        Optional<Line> next() {
            long number = firstLine + parser.getCurrentLineNumber();
            try {
                if (!records.hasNext()) {
                    close();
                    return Optional.empty();
                }
                String[] fields = records.next().values();
                for (int at = 0; at < fields.length; at++) {
                    fields[at] = decode(fields[at]);
                }
                return Optional.of(new Line(number, fields));
            } catch (CharacterCodingException notText) {
                throw malformed(number, "it is not UTF-8");
            } catch (UncheckedIOException failure) {
                throw failure.getCause() instanceof CSVException
                        ? malformed(number, "text follows a closing quote")
                        : ReadErrorClassifier.file(path, failure);
            }
        }

        @Override
        public void close() {
            IOUtils.closeQuietly(parser);
        }
    }

    private static String decode(String bytes) throws CharacterCodingException {
        for (int at = 0; bytes != null && at < bytes.length(); at++) {
            if (bytes.charAt(at) > 127) {
                return UTF_8.newDecoder()
                        .decode(ByteBuffer.wrap(bytes.getBytes(ISO_8859_1)))
                        .toString();
            }
        }
        return bytes;
    }

    /** The text from an offset on. Offsets count from after the byte order mark. */
    private InputStream open(long offset, Configuration hadoop) throws IOException {
        Path file = new Path(path);
        InputStream raw = file.getFileSystem(hadoop).open(file);
        try {
            CompressionCodec codec = codec(hadoop);
            InputStream text = BOMInputStream.builder()
                    .setInputStream(codec == null ? raw : codec.createInputStream(raw))
                    .get();
            text.skipNBytes(offset);
            return text;
        } catch (IOException failure) {
            raw.close();
            throw failure;
        }
    }

    private CompressionCodec codec(Configuration hadoop) {
        return new CompressionCodecFactory(hadoop).getCodec(new Path(path));
    }

    private char delimiter() {
        return path.toLowerCase(Locale.ROOT).matches("(?s).*\\.tsv(\\.\\w+)?") ? '\t' : ',';
    }
}
