package hypercube.store.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Iterator;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.TaskContext;
import org.apache.spark.util.TaskCompletionListener;

/** Parses the records of one piece of a CSV file, the header among them. */
final class CsvReader extends AbstractIterator<CsvLine> {
    private final CsvFile.Piece piece;
    private final BoundedInputStream text;
    private final DoubledLineEnds lineEnds;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;
    private boolean misquoted;

    /** @param utf8 the text from the piece's start on */
    CsvReader(CsvFile.Piece piece, CsvDialect dialect, InputStream utf8) throws IOException {
        this.piece = piece;
        this.text = BoundedInputStream.builder()
                .setInputStream(utf8)
                .setMaxCount(piece.end() - piece.start())
                .get();
        // Parsed byte for byte and decoded by the field, so that bad UTF-8 is reported with its line.
        this.lineEnds = new DoubledLineEnds(new InputStreamReader(text, ISO_8859_1));
        this.parser = dialect.format(piece.file().quotes()).parse(lineEnds);
        this.records = parser.iterator();
    }

    /** The file is closed after the last record, or else when the running task ends. */
    static CsvReader open(CsvFile.Piece piece, CsvDialect dialect, Configuration hadoop) {
        try {
            CsvReader reader = new CsvReader(piece, dialect, piece.file().textFrom(piece.start(), hadoop));
            TaskContext task = TaskContext.get();
            if (task != null) {
                task.addTaskCompletionListener((TaskCompletionListener) done -> IOUtils.closeQuietly(reader.parser));
            }
            return reader;
        } catch (IOException failure) {
            throw ReadErrorClassifier.file(piece.file().path(), failure);
        }
    }

    /** Whether it has failed on a quote, which another dialect may read. */
    boolean isMisquoted() {
        return misquoted;
    }

    @Override
    protected CsvLine computeNext() {
        long number = piece.firstLine() + parser.getCurrentLineNumber();
        CsvFile file = piece.file();
        try {
            if (!records.hasNext()) {
                IOUtils.closeQuietly(parser);
                if (text.getRemaining() > 0) {
                    throw ReadErrorClassifier.changed(file.path());
                }
                return endOfData();
            }
            CSVRecord record = records.next();
            if (lineEnds.continuesAt(record.getCharacterPosition())) {
                return computeNext();
            }
            String[] fields = record.values();
            for (int at = 0; at < fields.length; at++) {
                fields[at] = decode(fields[at]);
            }
            return new CsvLine(number, Math.max(number, piece.firstLine() + parser.getCurrentLineNumber() - 1), fields);
        } catch (CharacterCodingException notText) {
            throw file.wrongEncoding(number, "it");
        } catch (UncheckedIOException failure) {
            misquoted = failure.getCause() instanceof CSVException;
            throw misquoted
                    ? file.misquoted(number, "text follows a closing quote")
                    : ReadErrorClassifier.file(file.path(), failure);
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
}
