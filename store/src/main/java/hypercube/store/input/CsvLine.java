package hypercube.store.input;

import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.StringUtils;

/** A record of a CSV file, and the line on which it starts. An empty field without quotes is null. */
record CsvLine(long number, String[] fields) {
    int width() {
        return fields.length;
    }

    /** Whether it has nothing but delimiters and spaces. */
    boolean isBlank() {
        return StringUtils.isAllBlank(fields);
    }

    /** The field without spaces around it. It is empty if the record is too short. */
    String stripped(int column) {
        return column < fields.length ? StringUtils.stripToEmpty(fields[column]) : "";
    }

    List<String> filled() {
        return Arrays.stream(fields)
                .filter(StringUtils::isNotBlank)
                .map(String::strip)
                .toList();
    }

    boolean isComment() {
        return stripped(0).startsWith("#");
    }
}
