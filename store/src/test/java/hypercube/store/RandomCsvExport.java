package hypercube.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;

/** A known table, written to CSV files in a random dialect, with the options that truly describe those files. */
public final class RandomCsvExport {
    /** Gives the rows of a load, or throws its refusal. */
    public interface Loader {
        /** @param columns the types of the table that is appended to; empty for a first load */
        List<List<Object>> load(List<Path> files, Map<String, String> options, String columns);
    }

    private enum Column {
        id("BIGINT"),
        payee("STRING"),
        memo("STRING"),
        day("DATE"),
        amount("DECIMAL(18,2)"),
        units("BIGINT");

        final String type;

        Column(String type) {
            this.type = type;
        }
    }

    private record Dialect(char delimiter, char decimalMark, boolean grouped, String dates) {}

    /** The loader judges a file's header by this many records, or by those above a quote that it cannot read. */
    private static final int SAMPLED_RECORDS = 200;

    private final Random random;
    private final List<Column> columns = new ArrayList<>(List.of(Column.values()));
    private final List<String> texts = new ArrayList<>();
    private final List<List<List<Object>>> rows = new ArrayList<>();
    private final List<Path> files = new ArrayList<>();
    private final List<Dialect> dialects = new ArrayList<>();
    private final Map<String, String> truth = new TreeMap<>();
    private final Map<String, String> firstFieldOfRow = new HashMap<>();
    private final List<Boolean> likeRowNames = new ArrayList<>();
    private final String quotes;
    private final String lineEnd;
    private final boolean quotesAll;
    private final boolean padsLines;
    private final boolean hasHeader;
    private final boolean capitalised;
    private final boolean appends;
    private final boolean repeatsHeader;
    private final boolean hasSubtotals;
    private final boolean rowsEndWithDelimiter;

    /** Which of the {@link #titleLines} stand above the header. */
    private final int title;

    /** 0 for none. Otherwise a total: alone, after an empty row, before a closing line, or before an empty row. */
    private final int footer;

    public RandomCsvExport(long seed, Path folder) throws IOException {
        random = new Random(new SplittableRandom(seed).nextLong());
        Collections.shuffle(columns, random);
        columns.subList(2 + random.nextInt(5), columns.size()).clear();
        quotes = pick("doubled", "doubled", "backslash", "none");
        lineEnd = pick("\n", "\n", "\r\n");
        quotesAll = !quotes.equals("none") && oneIn(5);
        padsLines = oneIn(2);
        hasHeader = !oneIn(5);
        capitalised = oneIn(2);
        appends = oneIn(4);
        title = oneIn(2) ? 0 : random.nextInt(hasHeader ? 6 : 3);
        boolean canSum = columns.contains(Column.amount) && columns.contains(Column.payee);
        footer = canSum ? random.nextInt(5) : 0;
        hasSubtotals = canSum && oneIn(6);
        repeatsHeader = hasHeader && footer > 0 && oneIn(6);
        rowsEndWithDelimiter = oneIn(10);
        Dialect dialect = dialect();
        for (int file = pick(1, 1, 2, 3); file > 0; file--) {
            dialect = oneIn(4) ? dialect() : dialect;
            dialects.add(dialect);
            texts.add(write(dialect));
            files.add(Files.writeString(folder.resolve(file + ".csv"), texts.get(texts.size() - 1)));
        }
    }

    /**
     * Requires that the files load exactly, or are refused and then load exactly with the options that the refusals name.
     * Files that have only one reading must not be refused.
     */
    public void check(Loader loader) {
        check(loader, IntStream.range(0, files.size()).boxed().toList());
    }

    private void check(Loader loader, List<Integer> chosen) {
        Map<String, String> described = optionsOf(chosen);
        Map<String, String> given = new HashMap<>();
        if (appends && !hasHeader) {
            given.put("columns", truth.get("columns"));
        }
        String table =
                columns.stream().map(column -> column + " " + column.type).collect(Collectors.joining(", "));
        while (true) {
            try {
                List<List<Object>> loaded =
                        loader.load(chosen.stream().map(files::get).toList(), given, appends ? table : "");
                assertEquals(
                        shown(chosen.stream()
                                .flatMap(file -> rows.get(file).stream())
                                .toList()),
                        shown(loaded),
                        () -> given + " " + texts);
                assertTrue(title != 5 || given.containsKey("header"), () -> "A table was left out of " + texts);
                return;
            } catch (CodedException refusal) {
                boolean doubtsRowNames = refusal.reason().contains("or ends with a delimiter");
                assertTrue(
                        doubtsRowNames ? chosen.stream().anyMatch(likeRowNames::get) : !hasOneReading(),
                        () -> "Refused: " + refusal.reason() + " " + texts);
                Map<String, String> named = new HashMap<>(described);
                named.keySet()
                        .removeIf(option -> given.containsKey(option)
                                || !refusal.reason().contains("--" + option.replace('_', '-')));
                if (named.isEmpty()
                        && chosen.stream().map(dialects::get).distinct().count() > 1) {
                    // An option holds for all files of a load.
                    chosen.forEach(file -> check(loader, List.of(file)));
                    return;
                }
                assertFalse(named.isEmpty(), () -> "No option helps: " + refusal.reason() + " " + given + " " + texts);
                given.putAll(named);
            }
        }
    }

    /** Whether the files have none of the traits that may leave a doubt, apart from {@link #isLikeRowNames}. */
    public boolean hasOneReading() {
        return hasHeader
                && quotes.equals("doubled")
                && !hasSubtotals
                && !repeatsHeader
                && footer != 3
                && (title < 4 || (title == 4 && columns.size() > 2))
                && (title < 2 || columns.stream().anyMatch(column -> !column.type.equals("STRING")))
                && (footer == 0 || rows.stream().allMatch(own -> own.size() > 1))
                && dialects.stream().noneMatch(dialect -> dialect.dates.contains("/") && columns.contains(Column.day))
                && dialects.stream().noneMatch(dialect -> dialect.grouped && columns.contains(Column.units))
                && texts.stream().noneMatch(text -> text.contains("\\\\server") || text.contains("Total for"));
    }

    /** R writes the same fields for rows that have distinct names and an empty last column. */
    private boolean isLikeRowNames(List<String> lines) {
        List<String> names = lines.stream()
                .filter(line -> line.chars().anyMatch(Character::isLetterOrDigit))
                .limit(SAMPLED_RECORDS)
                .takeWhile(line -> quotes.equals("doubled") || !(line.contains("\"Rent for") || line.contains("\\\"")))
                .filter(firstFieldOfRow::containsKey)
                .map(firstFieldOfRow::get)
                .toList();
        return hasHeader
                && rowsEndWithDelimiter
                && names.stream().filter(StringUtils::isNotEmpty).distinct().count() == names.size();
    }

    private Map<String, String> optionsOf(List<Integer> chosen) {
        Map<String, String> options = new HashMap<>(truth);
        Map<String, Function<Dialect, Object>> parts =
                Map.of("delimiter", Dialect::delimiter, "decimal", Dialect::decimalMark, "date_format", Dialect::dates);
        parts.forEach((option, part) -> {
            List<Object> values =
                    chosen.stream().map(dialects::get).map(part).distinct().toList();
            if (values.size() == 1) {
                options.put(option, values.get(0).toString());
            }
        });
        return options;
    }

    private static List<String> shown(List<List<Object>> rows) {
        return rows.stream()
                .map(row -> row.stream()
                        .map(value -> value instanceof Number
                                ? new BigDecimal(value.toString())
                                        .stripTrailingZeros()
                                        .toPlainString()
                                : String.valueOf(value))
                        .collect(Collectors.joining(" | ")))
                .sorted()
                .toList();
    }

    private Dialect dialect() {
        char delimiter = pick(',', ',', ';', ';', '\t', '|');
        return new Dialect(
                delimiter,
                delimiter == ';' && !oneIn(4) ? ',' : '.',
                oneIn(3) && !(delimiter == ',' && quotes.equals("none")),
                pick("yyyy-MM-dd", "yyyy-MM-dd", "dd/MM/yyyy", "M/d/yyyy", "dd.MM.yyyy"));
    }

    private String write(Dialect dialect) {
        List<String> lines = new ArrayList<>();
        titleLines().forEach(fields -> lines.add(margin(dialect, fields)));
        String header = line(
                dialect,
                columns.stream()
                        .map(column -> capitalised ? StringUtils.capitalize(column.name()) : column.name())
                        .toList());
        int lastTitle = lines.size() - (title == 1 ? 1 : 0);
        truth.put("header", String.valueOf(hasHeader ? lines.size() + 1 : lastTitle));
        if (hasHeader) {
            lines.add(header);
        } else if (title == 1) {
            lines.set(1, "");
        }
        List<List<Object>> own = new ArrayList<>();
        int section = 0;
        for (int count = pick(1, 2, 3, 5, 12, 40, oneIn(10) ? 260 : 4); own.size() < count; ) {
            List<Object> row = columns.stream()
                    .map(column -> value(column, dialect, own.size()))
                    .toList();
            own.add(row);
            lines.add(rowLine(dialect, row));
            if (hasSubtotals && oneIn(3)) {
                lines.add(totalLine(dialect, "Subtotal", own.subList(section, own.size())));
                section = own.size();
            } else if (repeatsHeader && own.size() < count && oneIn(4)) {
                lines.add(header);
            }
        }
        int end = lines.size();
        if (footer == 2) {
            lines.add(margin(dialect, List.of()));
        }
        if (footer > 0) {
            lines.add(totalLine(dialect, pick("Total", "TOTAL:", "Grand total", "Total for March"), own));
        }
        if (footer == 3) {
            lines.addAll(List.of("", "End of the statement"));
        } else if (footer == 4) {
            lines.add(margin(dialect, List.of()));
        }
        truth.put("footer", String.valueOf(lines.size() - end));
        likeRowNames.add(isLikeRowNames(lines));
        if (!hasHeader || likeRowNames.contains(true)) {
            truth.put("columns", columns.stream().map(Column::name).collect(Collectors.joining(",")));
        }
        truth.put("quotes", quotes);
        truth.put("skip", "Subtotal");
        if (columns.contains(Column.memo) && hasHeader) {
            truth.put("types", "memo STRING");
        }
        rows.add(own);
        return String.join(lineEnd, lines) + lineEnd;
    }

    private List<List<String>> titleLines() {
        return switch (title) {
            case 1 -> List.of(List.of("Statement for March"), List.of());
            case 2 -> List.of(List.of("Transfers"));
            case 3 -> List.of(List.of("# Exported on 2026-03-01"), List.of("# by the ledger"));
            case 4 -> List.of(List.of("Customer", "Ada Lovelace"), List.of("Period", "March"), List.of());
            case 5 -> List.of(List.of("account", "fee"), List.of("Ada", "17"), List.of("Ben", "25"), List.of());
            default -> List.of();
        };
    }

    private Object value(Column column, Dialect dialect, int row) {
        return switch (column) {
            case id -> 1L + row;
            case payee -> pick("Ada", "Ben", "Cleo Smith", "Eni", "Shell", "Total", "Dim Sum");
            case day -> LocalDate.of(2026, 1, 1).plusDays(random.nextInt(365));
            case amount -> BigDecimal.valueOf(random.nextInt(90_000_000) - 9_000_000, 2);
            case units -> 100L + random.nextInt(pick(800, 900_000));
            case memo -> memo(dialect, row);
        };
    }

    /** A feed without quotes has its stray ones at the start of one memo and at the end of a later one. */
    private String memo(Dialect dialect, int row) {
        if (quotes.equals("none")) {
            return row == 1 && oneIn(2) ? "\"Rent for the" : pick("Rent", "Food", "Invoice 12", "TV 55\"", "C:\\bills");
        }
        return pick(
                "Rent",
                "Food",
                "Invoice 12",
                "Late" + dialect.delimiter + " again",
                "The \"Rose\" pub",
                "Two\nlines",
                "Desk\\2" + dialect.delimiter + " left",
                "\\\\server" + dialect.delimiter,
                "C:\\bills");
    }

    private String totalLine(Dialect dialect, String label, List<List<Object>> summed) {
        List<Object> total = new ArrayList<>(Collections.nCopies(columns.size(), null));
        int amount = columns.indexOf(Column.amount);
        total.set(columns.indexOf(Column.payee), label);
        total.set(
                amount,
                summed.stream().map(row -> (BigDecimal) row.get(amount)).reduce(BigDecimal.ZERO, BigDecimal::add));
        return rowLine(dialect, total);
    }

    private String rowLine(Dialect dialect, List<Object> row) {
        String line =
                line(dialect, row.stream().map(value -> spelled(dialect, value)).toList())
                        + (rowsEndWithDelimiter ? dialect.delimiter : "");
        firstFieldOfRow.put(line, spelled(dialect, row.get(0)));
        return line;
    }

    private static String spelled(Dialect dialect, Object value) {
        Locale locale = dialect.decimalMark == ',' ? Locale.GERMANY : Locale.US;
        String flags = dialect.grouped ? "%," : "%";
        if (value instanceof Number) {
            return String.format(locale, flags + (value instanceof Long ? "d" : ".2f"), value);
        }
        return value instanceof LocalDate day ? day.format(DateTimeFormatter.ofPattern(dialect.dates)) : (String) value;
    }

    /** A line above or below the table, which a spreadsheet pads to its width. */
    private String margin(Dialect dialect, List<String> fields) {
        int missing = padsLines ? columns.size() - Math.max(1, fields.size()) : 0;
        return line(dialect, fields) + String.valueOf(dialect.delimiter).repeat(missing);
    }

    private String line(Dialect dialect, List<String> fields) {
        return fields.stream().map(field -> quoted(dialect, field)).collect(Collectors.joining("" + dialect.delimiter));
    }

    private String quoted(Dialect dialect, String field) {
        if (field == null) {
            return "";
        } else if (quotes.equals("none")
                || !(quotesAll || StringUtils.containsAny(field, dialect.delimiter, '"', '\n'))) {
            return field;
        }
        String escaped = quotes.equals("doubled")
                ? field.replace("\"", "\"\"")
                : field.replace("\\", "\\\\").replace("\"", "\\\"");
        return '"' + escaped + '"';
    }

    private boolean oneIn(int cases) {
        return random.nextInt(cases) == 0;
    }

    @SafeVarargs
    private <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }
}
