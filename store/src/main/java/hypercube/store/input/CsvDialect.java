package hypercube.store.input;

import java.io.Serializable;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;

/**
 * How a CSV file separates its fields. Quotes are always those of RFC 4180.
 *
 * @param padded whether spaces around a field are layout, as in {@code src, dst}, and no part of its value
 */
record CsvDialect(char delimiter, boolean padded) implements Serializable {
    CSVFormat format() {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(delimiter)
                .setIgnoreSurroundingSpaces(padded)
                .setQuoteMode(QuoteMode.ALL_NON_NULL)
                .get();
    }

    /** The delimiter as a user would give it. */
    String shown() {
        return delimiter == '\t' ? "tab" : "'" + delimiter + "'";
    }
}
