package hypercube.store.input;

import hypercube.core.error.CodedException;
import java.io.Serializable;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.sql.catalyst.util.QuotingUtils;

/** A value of a CSV file and its place, for messages. */
record CsvCell(CsvFile file, long line, String column, String text) implements Serializable {
    String quoted() {
        return "'" + StringUtils.abbreviate(text, 60) + "'";
    }

    /** The option that gives this column a type. */
    String typeOption(String type) {
        return typeOption(column, type);
    }

    static String typeOption(String column, String type) {
        return "--types '%s %s'".formatted(QuotingUtils.quoteIfNeeded(column), type);
    }

    CodedException refused(String why) {
        return file.malformed(line, "%s in the column %s %s".formatted(quoted(), column, why));
    }

    CodedException refusedUnlessText(String why) {
        return refused("%s, or keep the column as text with %s".formatted(why, typeOption("STRING")));
    }
}
