package hypercube.store.input;

import java.io.Serializable;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/**
 * How a CSV file separates its fields.
 *
 * @param padded whether spaces around a field are layout, as in {@code src, dst}, and no part of its value
 */
record CsvDialect(char delimiter, boolean padded) implements Serializable {
    CSVFormat format(CsvQuotes quotes) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setQuote(quotes == CsvQuotes.NONE ? null : Character.valueOf('"'))
                .setIgnoreSurroundingSpaces(padded)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
    }

    /** The delimiter as a user would give it. */
    String shown() {
        return delimiter == '\t' ? "tab" : "'" + delimiter + "'";
    }
}
