package hypercube.store.input;

import java.io.Serializable;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** One way in which people write numbers or dates. All values that one file has in a column are read in the same one. */
sealed interface CsvNotation extends Serializable permits CsvNumberNotation, CsvDateNotation {
    /** The value in the plain spelling that {@link CsvValue} reads, or null if it is not written in this notation. */
    String plain(String text);

    /** The option that chooses this notation. */
    String option();

    static List<CsvNotation> allowedBy(CsvOptions options) {
        return Stream.<CsvNotation>concat(CsvNumberNotation.allowedBy(options), CsvDateNotation.allowedBy(options))
                .toList();
    }

    /** The different values that the text may stand for. */
    static List<String> readings(List<CsvNotation> notations, String text) {
        return notations.stream()
                .map(notation -> notation.plain(text))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }
}
