package hypercube.store.input;

import java.io.Serializable;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.ObjectUtils;
import org.apache.commons.lang3.StringUtils;

/** A record of a CSV file, and the lines on which it starts and ends. An empty field without quotes is null. */
record CsvLine(long number, long lastLine, String[] fields) implements Serializable {
    int width() {
        return fields.length;
    }

    /** Whether it has nothing but delimiters and spaces. */
    boolean isBlank() {
        return StringUtils.isAllBlank(fields);
    }

    /** Whether it has nothing but delimiters. */
    boolean isEmpty() {
        return ObjectUtils.allNull((Object[]) fields);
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

    int filledCount() {
        int count = 0;
        for (String field : fields) {
            count += StringUtils.isBlank(field) ? 0 : 1;
        }
        return count;
    }

    boolean isComment() {
        return stripped(0).startsWith("#");
    }
}
