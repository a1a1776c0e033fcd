package hypercube.store.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.io.BufferedInputStream;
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
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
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

/**
 * A file of UTF-8 text after RFC 4180, with a header. An empty field is NULL, and {@code ""} is an empty string.
 *
 * @param bytes its length when it was listed
 * @param partition the name and value of each column that its folders give
 */
record CsvFile(String path, long bytes, List<String[]> partition) implements Serializable {
    private static final long PIECE_BYTES = 8 << 20;

    /** Whole records, which one task can read and still know their line numbers. */
    record Piece(CsvFile file, long start, long end, long firstLine) implements Serializable {}

    record Line(long number, String[] fields) {}

    static boolean isOne(FileStatus file) {
        return file.getPath().getName().matches("(?is).*\\.[ct]sv(\\.gz|\\.bz2)?");
    }

    /** Cuts the file at line ends outside quotes. Only a pass from its start can tell which those are. */
    List<Piece> pieces(Configuration hadoop) throws IOException {
        long pieceBytes = endsWith(".gz") || endsWith(".bz2") ? Long.MAX_VALUE : PIECE_BYTES;
        char delimiter = delimiter();
        List<Piece> pieces = new ArrayList<>();
        long position = 0, start = 0, line = 1, firstLine = 1, quoteLine = 0;
        boolean quoted = false, quoteMayOpen = true;
        byte[] buffer = new byte[1 << 16];
        try (BoundedInputStream raw = BoundedInputStream.builder()
                        .setInputStream(open(hadoop))
                        .get();
                InputStream in = text(raw, 0)) {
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
            if (raw.getCount() != bytes) {
                throw ReadErrorClassifier.changed(path);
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
        private final BoundedInputStream text;
        private final CSVParser parser;
        private final Iterator<CSVRecord> records;

        Reader(Piece piece, Configuration hadoop) {
            CSVFormat format = CSVFormat.RFC4180
                    .builder()
                    .setDelimiter(delimiter())
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .get();
            try {
                this.text = BoundedInputStream.builder()
                        .setInputStream(text(open(hadoop), piece.start))
                        .setMaxCount(piece.end - piece.start)
                        .get();
                // Parsed byte for byte and decoded by the field, so that bad UTF-8 is reported with its line.
                this.parser = format.parse(new InputStreamReader(text, ISO_8859_1));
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
                    if (text.getRemaining() > 0) {
                        throw ReadErrorClassifier.changed(path);
                    }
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

    private InputStream open(Configuration hadoop) throws IOException {
        Path file = new Path(path);
        return file.getFileSystem(hadoop).open(file);
    }

    /** The text from an offset on. Offsets count from after the byte order mark. */
    private InputStream text(InputStream raw, long offset) throws IOException {
        try {
            InputStream text =
                    BOMInputStream.builder().setInputStream(decompressed(raw)).get();
            text.skipNBytes(offset);
            return text;
        } catch (IOException failure) {
            raw.close();
            throw failure;
        }
    }

    /** These decoders refuse a file that is damaged anywhere. Hadoop's would skip to the next block, or stop early. */
    private InputStream decompressed(InputStream raw) throws IOException {
        if (endsWith(".gz")) {
            return GzipCompressorInputStream.builder()
                    .setInputStream(new BufferedInputStream(raw))
                    .setDecompressConcatenated(true)
                    .get();
        }
        return endsWith(".bz2") ? new BZip2CompressorInputStream(new BufferedInputStream(raw), true) : raw;
    }

    private boolean endsWith(String extension) {
        return path.toLowerCase(Locale.ROOT).endsWith(extension);
    }

    private char delimiter() {
        return path.toLowerCase(Locale.ROOT).matches("(?s).*\\.tsv(\\.\\w+)?") ? '\t' : ',';
    }
}
