package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Serializable;
import java.nio.charset.CharacterCodingException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.commons.io.input.ReaderInputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * A CSV file as UTF-8 text, whatever its compression and encoding.
 *
 * @param bytes its length when it was listed
 * @param partition the name and value of each column that its folders give
 */
record CsvFile(String path, long bytes, List<String[]> partition, CsvOptions options) implements Serializable {
    private static final long PIECE_BYTES = 8 << 20;
    private static final int HEAD_BYTES = 1 << 20;

    /** Whole records, which one task can read and still know their line numbers. */
    record Piece(CsvFile file, long start, long end, long firstLine) implements Serializable {}

    static boolean isOne(FileStatus file) {
        return file.getPath().getName().matches("(?is).*\\.[ct]sv(\\.gz|\\.bz2)?");
    }

    /** Cuts the file at line ends outside quotes. Only a pass from its start can tell which those are. */
    List<Piece> pieces(CsvDialect dialect, Configuration hadoop) throws IOException {
        boolean seekable =
                !endsWith(".gz") && !endsWith(".bz2") && options.encoding().equals(UTF_8);
        long pieceBytes = seekable ? PIECE_BYTES : Long.MAX_VALUE;
        long lastCut = bytes - PIECE_BYTES / 2; // The last piece must hold the whole footer.
        char delimiter = dialect.delimiter();
        boolean padded = dialect.padded();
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
                    quoteMayOpen = next == delimiter
                            || next == '\n'
                            || next == '\r'
                            || (padded && quoteMayOpen && Character.isWhitespace(next));
                    if (next == '\n') {
                        line++;
                        if (!quoted && position + at - start >= pieceBytes && position + at < lastCut) {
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
        } catch (CharacterCodingException notText) {
            throw wrongEncoding(line, "this line or a later one");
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

    CodedException wrongEncoding(long line, String subject) {
        return malformed(
                line,
                "%s is not %s. Give the file's encoding with --encoding, such as windows-1252 or UTF-16"
                        .formatted(subject, options.encoding()));
    }

    String name() {
        return new Path(path).getName();
    }

    /** The delimiter that the file's name suggests. */
    char usualDelimiter() {
        return path.toLowerCase(Locale.ROOT).matches("(?s).*\\.tsv(\\.\\w+)?") ? '\t' : ',';
    }

    /** The whole lines in the first mebibyte of the text. */
    byte[] head(Configuration hadoop) throws IOException {
        try (InputStream text = textFrom(0, hadoop)) {
            byte[] head = text.readNBytes(HEAD_BYTES);
            int lastLineEnd =
                    Math.max(ArrayUtils.lastIndexOf(head, (byte) '\n'), ArrayUtils.lastIndexOf(head, (byte) '\r'));
            if (head.length == HEAD_BYTES && lastLineEnd < 0) {
                throw malformed(1, "it is longer than 1 MiB, which no header may be");
            }
            return head.length < HEAD_BYTES ? head : Arrays.copyOf(head, lastLineEnd + 1);
        } catch (CharacterCodingException notText) {
            throw wrongEncoding(1, "this line or a later one");
        }
    }

    InputStream textFrom(long offset, Configuration hadoop) throws IOException {
        return text(open(hadoop), offset);
    }

    private InputStream open(Configuration hadoop) throws IOException {
        Path file = new Path(path);
        return file.getFileSystem(hadoop).open(file);
    }

    /** The text from an offset on. Offsets count from after the byte order mark. */
    private InputStream text(InputStream raw, long offset) throws IOException {
        try {
            InputStream text = BOMInputStream.builder()
                    .setInputStream(asUtf8(decompressed(raw)))
                    .get();
            text.skipNBytes(offset);
            return text;
        } catch (IOException failure) {
            raw.close();
            throw failure;
        }
    }

    private InputStream asUtf8(InputStream encoded) throws IOException {
        return options.encoding().equals(UTF_8)
                ? encoded
                : ReaderInputStream.builder()
                        .setReader(new InputStreamReader(
                                encoded, options.encoding().newDecoder()))
                        .setCharset(UTF_8)
                        .get();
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
}
