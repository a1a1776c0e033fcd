package hypercube.spark.runtime.expression;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.types.StructField;

/** Writes SQL expressions over a {@link FuzzedTable}, from the templates in kernel-calls.txt. */
final class FuzzedCalls {
    record Template(String family, String sql, boolean hasKernel) {}

    static final List<Template> TEMPLATES = read();

    private static final Pattern HOLE = Pattern.compile("\\{([^}]*)}");

    /** The constants of the latest expression, by the names that it has for them. */
    final Map<String, Literal> constants = new HashMap<>();

    private final Random random;
    private final FuzzedTable table;
    private StructField latestColumn;

    FuzzedCalls(Random random, FuzzedTable table) {
        this.random = random;
        this.table = table;
    }

    /**
     * @param depth how many calls may lie within one another in its arguments
     * @param turn chooses among the template's alternatives
     */
    String write(Template template, int depth, int turn) {
        constants.clear();
        return filled(template, depth, turn);
    }

    private String filled(Template template, int depth, int turn) {
        return HOLE.matcher(template.sql).replaceAll(hole -> {
            String[] alternatives = hole.group(1).split("\\|");
            return Matcher.quoteReplacement(
                    alternatives.length > 1
                            ? alternatives[turn % alternatives.length]
                            : argument(hole.group(1), depth));
        });
    }

    private String argument(String hole, int depth) {
        String family = hole.replace("!", "");
        StructField column = pick(table.families.get(family).stream()
                .filter(field -> field != latestColumn)
                .toList());
        latestColumn = column;
        if (hole.endsWith("!") || depth > 0 && !family.equals("collated") && random.nextInt(6) == 0) {
            String name = "constant" + constants.size();
            constants.put(name, new Literal(table.value(column.dataType()), column.dataType()));
            return name;
        }
        var calls =
                TEMPLATES.stream().filter(call -> call.family.equals(family)).toList();
        boolean isCall = depth > 0 && !calls.isEmpty() && random.nextInt(3) > 0;
        return isCall ? "(" + filled(pick(calls), depth - 1, random.nextInt(60)) + ")" : column.name();
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    private static List<Template> read() {
        try (var file = FuzzedCalls.class.getResourceAsStream("/kernel-calls.txt")) {
            return new String(file.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .flatMap(line -> forEach(line, "T", "bool", "int", "real", "dec", "date", "time", "span", "text"))
                    .flatMap(line -> forEach(line, "N", "int", "real", "dec"))
                    .map(line -> line.split(": ", 2))
                    .map(parts -> new Template(parts[0].replace("? ", ""), parts[1], !parts[0].startsWith("?")))
                    .toList();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static Stream<String> forEach(String line, String variable, String... families) {
        return Stream.of(families)
                .map(family -> line.replaceAll("\\b" + variable + "\\b", family))
                .distinct();
    }
}
