package hypercube.store.input;

import java.util.ArrayList;
import java.util.List;

/**
 * Cuts the text of a CSV file at line ends outside quotes. Only a pass from its start can tell which those are. The same
 * pass refuses a record that is too large to parse, and quotes that can be read in two ways.
 */
final class CsvSplitter {
    static final int MOST_COLUMNS = 10_000;
    private static final int MOST_RECORD_BYTES = 32 << 20;
    private static final long PIECE_BYTES = 8 << 20;

    /** In a file of one column any line fits the header, so only a field of this many lines casts doubt on its quotes. */
    private static final int LONG_TEXT_LINES = 100;

    /** No text has this many lines that fit the header by chance, even in a file that needs quotes elsewhere. */
    private static final int MANY_ROWS = 10;

    /**
     * @param lines the number of the last line
     * @param lastTextLine that of the last line that is not blank
     * @param doublesLineEnds whether it has {@link DoubledLineEnds}
     */
    record Outline(List<CsvFile.Piece> pieces, long lines, long lastTextLine, boolean doublesLineEnds) {}

    private final CsvFile file;
    private final CsvDialect dialect;
    private final CsvHeader header;
    private final boolean hasQuotes;
    private final long pieceBytes;
    private final List<CsvFile.Piece> pieces = new ArrayList<>();

    private long position;
    private long line = 1;
    private long lastTextLine;
    private long pieceStart;
    private long pieceLine = 1;
    private long pieceRecords;
    private byte previous = '\n';
    private byte beforePrevious;
    private boolean doublesLineEnds;
    private boolean quoted;
    private boolean quoteMayOpen = true;
    private boolean afterBackslash;
    private boolean closedAfterBackslash;
    private long quoteLine;

    private long recordStart;
    private long recordLine = 1;
    private int recordDelimiters;
    private int lineDelimiters;
    private boolean recordHasQuotes;

    /** The record's lines that have as many delimiters as a row, and its other lines that are not blank. */
    private int fittingLines;

    private int otherLines;

    /** The longest record whose lines would be rows if its quotes were text, and its last line. */
    private long strayLine;

    private long strayLastLine;
    private boolean enclosesManyRows;
    private boolean needsQuotes;
    private long escapeLine;
    private boolean contradictsEscapes;

    CsvSplitter(CsvFile file, CsvDialect dialect, CsvHeader header) {
        this.file = file;
        this.dialect = dialect;
        this.header = header;
        this.hasQuotes = file.quotes() != CsvQuotes.NONE;
        this.pieceBytes = file.isSeekable() ? PIECE_BYTES : Long.MAX_VALUE;
    }

    long line() {
        return line;
    }

    void add(byte[] text, int length) {
        for (int at = 0; at < length; at++) {
            add(text[at]);
            beforePrevious = previous;
            previous = text[at];
            position++;
        }
        if (position - recordStart > MOST_RECORD_BYTES) {
            throw file.malformed(
                    recordLine,
                    "the record is longer than 32 MiB, which is the limit"
                            + (quoted ? ". If its quote is part of the text, give --quotes none" : ""));
        }
    }

    Outline finish() {
        if (quoted) {
            throw file.misquoted(quoteLine, "a quote is never closed");
        }
        boolean ended = previous == '\n' || previous == '\r';
        if (!ended) {
            endLine();
        }
        if (file.options().quotes().isEmpty()) {
            requireOneReading();
        }
        pieces.add(new CsvFile.Piece(file, pieceStart, position, pieceLine, pieceRecords));
        return new Outline(pieces, line - 1, lastTextLine, doublesLineEnds);
    }

    private void add(byte next) {
        boolean escaped = afterBackslash;
        afterBackslash = quoted && next == '\\' && !escaped;
        if (escaped && next == '\\') {
            noteEscape();
        } else if (escaped && next != '"') {
            contradictsEscapes = true;
        }
        if (next == '\n' || next == '\r') {
            if (next == '\r' || previous != '\r') {
                endLine();
            } else if (beforePrevious == '\r' && !quoted) {
                pieceRecords--;
                doublesLineEnds = true;
            }
            if (next == '\n'
                    && !quoted
                    && position - pieceStart >= pieceBytes
                    && position < file.bytes() - PIECE_BYTES / 2) {
                pieces.add(new CsvFile.Piece(file, pieceStart, position + 1, pieceLine, pieceRecords));
                pieceStart = position + 1;
                pieceLine = line;
                pieceRecords = 0;
            }
            quoteMayOpen = true;
            return;
        } else if (next != ' ') {
            lastTextLine = line;
        }
        if (next == '"' && hasQuotes && (quoted || quoteMayOpen)) {
            addQuote(escaped);
        } else if (next == dialect.delimiter()) {
            lineDelimiters++;
            quoteMayOpen = true;
            if (!quoted && ++recordDelimiters > MOST_COLUMNS) {
                throw file.tooWide(recordLine);
            }
        } else {
            quoteMayOpen &= dialect.padded() && Character.isWhitespace(next);
        }
    }

    /** A doubled quote closes the field and opens it again. */
    private void addQuote(boolean escaped) {
        if (quoted) {
            closedAfterBackslash = escaped;
        } else if (previous != '"') {
            quoteLine = line;
        } else if (closedAfterBackslash) {
            noteEscape();
        } else {
            contradictsEscapes = true;
        }
        quoted = !quoted;
        quoteMayOpen = true;
        recordHasQuotes = true;
    }

    private void noteEscape() {
        escapeLine = escapeLine == 0 ? line : escapeLine;
    }

    private void endLine() {
        if (lineDelimiters == header.width() - 1) {
            fittingLines++;
        } else if (lastTextLine == line) {
            otherLines++;
        }
        lineDelimiters = 0;
        if (!quoted) {
            if (recordHasQuotes) {
                weighQuotes();
            }
            pieceRecords++;
            recordStart = position;
            recordLine = line + 1;
            recordDelimiters = 0;
            recordHasQuotes = false;
            fittingLines = 0;
            otherLines = 0;
        }
        line++;
    }

    /** Quotes that a record needs, or that stand in the header, show that the file's writer quotes its fields. */
    private void weighQuotes() {
        boolean likeRows = otherLines == 0 || fittingLines > otherLines + 1;
        if (recordLine <= header.lastLine()) {
            needsQuotes |= likeRows;
        } else if (!likeRows) {
            needsQuotes |= recordDelimiters == header.width() - 1;
        } else if (fittingLines > (header.width() == 1 ? LONG_TEXT_LINES : 1)) {
            enclosesManyRows |= header.width() > 1 && fittingLines >= MANY_ROWS && fittingLines > 4 * otherLines;
            if (line - recordLine > strayLastLine - strayLine) {
                strayLine = recordLine;
                strayLastLine = line;
            }
        }
    }

    private void requireOneReading() {
        if (strayLine > 0 && (!needsQuotes || enclosesManyRows)) {
            throw file.malformed(
                    strayLine,
                    ("a quote opens here and closes on line %d, but these lines also fit the header one by one. Give"
                                    + " --quotes none if they are rows, or --quotes doubled if they are one field")
                            .formatted(strayLastLine));
        } else if (escapeLine > 0 && !contradictsEscapes) {
            throw file.malformed(
                    escapeLine,
                    "a backslash inside quotes may be an escape, as Spark writes them. Give --quotes backslash if it is,"
                            + " or --quotes doubled if it is text");
        }
    }
}
