package hypercube.store.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.ConfirmedReads;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Serializable;
import java.nio.charset.CharacterCodingException;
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
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;

/**
 * A CSV file as UTF-8 text, whatever its compression and encoding.
 *
 * @param bytes its length when it was listed
 * @param partition the name and value of each column that its folders give
 */
record CsvFile(String path, long bytes, List<String[]> partition, CsvOptions options) implements Serializable {
    private static final int HEAD_BYTES = 1 << 20;

    /** Whole records, which one task can read and still know their line numbers. */
    record Piece(CsvFile file, long start, long end, long firstLine, long records) implements Serializable {}

    static boolean isOne(FileStatus file) {
        return file.getPath().getName().matches("(?is).*\\.[ct]sv(\\.gz|\\.bz2)?");
    }

    CsvSplitter.Outline split(CsvDialect dialect, CsvHeader header, Configuration hadoop) throws IOException {
        CsvSplitter splitter = new CsvSplitter(this, dialect, header);
        byte[] buffer = new byte[1 << 16];
        try (BoundedInputStream raw = BoundedInputStream.builder()
                        .setInputStream(open(hadoop))
                        .get();
                InputStream in = text(raw, 0)) {
            for (int length = in.read(buffer); length >= 0; length = in.read(buffer)) {
                splitter.add(buffer, length);
            }
            if (raw.getCount() != bytes) {
                throw ReadErrorClassifier.changed(path);
            }
        } catch (CharacterCodingException notText) {
            throw wrongEncoding(splitter.line(), "this line or a later one");
        }
        return splitter.finish();
    }

    /** Whether the text from an offset on can be had without reading all before it. */
    boolean isSeekable() {
        return !endsWith(".gz")
                && !endsWith(".bz2")
                && options.encoding().equals(UTF_8)
                && quotes() != CsvQuotes.BACKSLASH;
    }

    CsvQuotes quotes() {
        return options.quotes().orElse(CsvQuotes.DOUBLED);
    }

    CodedException misquoted(long line, String what) {
        return malformed(
                line,
                what + ". Double each quote inside a field, or give --quotes backslash if a backslash escapes it,"
                        + " --quotes none if no field is quoted, or --delimiter");
    }

    CodedException tooWide(long line) {
        return malformed(line, "it has more than %,d fields, which is the limit".formatted(CsvSplitter.MOST_COLUMNS));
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

    char expectedDelimiter() {
        return options.delimiter().orElse(usualDelimiter());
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
        FileSystem system = file.getFileSystem(hadoop);
        return ConfirmedReads.readLatest(system, file.getParent(), () -> system.open(file));
    }

    /** The text from an offset on. Offsets count from after the byte order mark. */
    private InputStream text(InputStream raw, long offset) throws IOException {
        try {
            InputStream text = quotes().standardised(BOMInputStream.builder()
                    .setInputStream(asUtf8(decompressed(raw)))
                    .get());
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
