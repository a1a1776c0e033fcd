package hypercube.store.input;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The names of a CSV file's columns, and where its rows begin.
 *
 * @param lastLine the rows come after this line
 * @param width the fields of each record. Those beyond the names come from delimiters at the ends of lines
 */
record CsvHeader(long lastLine, int width, List<String> names) implements Serializable {
    static CsvHeader of(CsvSample sample, Consumer<String> notes) {
        CsvFile file = sample.file();
        CsvOptions.HeaderLines place = file.options().header().orElseGet(() -> new CsvHeaderFinder(sample).find(notes));
        List<CsvLine> table = sample.lines().stream()
                .filter(line -> line.number() >= place.first())
                .toList();
        boolean absent = place.first() == 0;
        if (table.isEmpty() || (!absent && table.get(0).number() != place.first())) {
            throw file.malformed(place.first(), "no header starts here. Give its line with --header");
        }
        CsvLine top = table.get(0);
        List<String> names = file.options()
                .columns()
                .orElseGet(() -> distinct(
                        IntStream.range(0, usedWidth(table))
                                // An unnamed column, such as the index that pandas writes, gets the name that Spark
                                // would give it.
                                .mapToObj(at -> absent || top.stripped(at).isEmpty() ? "_c" + at : top.stripped(at))
                                .toList(),
                        notes));
        if (names.size() > top.width()) {
            throw file.malformed(
                    top.number(), "it has %d fields, and --columns names %d".formatted(top.width(), names.size()));
        } else if (names.stream().anyMatch(name -> name.contains("\0"))) {
            throw file.wrongEncoding(top.number(), "it has NUL characters, so it");
        }
        return new CsvHeader(absent && top.width() > 1 ? top.number() - 1 : place.last(), top.width(), names);
    }

    boolean isRepeatedBy(CsvLine line) {
        return names.size() > 1
                && names.get(1).equals(line.stripped(1))
                && IntStream.range(0, names.size())
                        .allMatch(at -> names.get(at).equals(line.stripped(at).replace("\uFEFF", "")));
    }

    /** Leaves out the columns at the right that have neither a name nor a value. */
    private static int usedWidth(List<CsvLine> table) {
        return 1
                + IntStream.range(0, table.get(0).width())
                        .filter(at -> table.stream()
                                .anyMatch(line -> !line.stripped(at).isEmpty()))
                        .max()
                        .orElse(0);
    }

    /** The second {@code Account} becomes {@code Account_2}, or takes the next number that is free. */
    private static List<String> distinct(List<String> written, Consumer<String> notes) {
        Set<String> taken = new HashSet<>(written.stream().map(InputSchema::key).toList());
        Set<String> seen = new HashSet<>();
        List<String> names = new ArrayList<>();
        for (String name : written) {
            String free = name;
            if (!seen.add(InputSchema.key(name))) {
                for (int number = 2; !taken.add(InputSchema.key(free)); number++) {
                    free = name + "_" + number;
                }
                notes.accept("The header repeats %s, so that column is named %s.".formatted(name, free));
            }
            names.add(free);
        }
        return names;
    }
}
