package hypercube.store.input;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalQueries;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Dates with the day first, with the month first, or in the user's own pattern. A time of day may follow each. */
final class CsvDateNotation implements CsvNotation {
    private static final long serialVersionUID = 1;
    private static final List<String> UNAMBIGUOUS = List.of(
            "yyyy-M-d",
            "yyyy/M/d",
            "yyyy.MM.dd",
            "d.M.yyyy",
            "d MMM yyyy",
            "d-MMM-yyyy",
            "d MMMM yyyy",
            "MMM d[,] yyyy",
            "MMMM d[,] yyyy");
    private static final Pattern TIME =
            Pattern.compile("(?:T|,? +)(?<hour>\\d\\d?)(?<rest>:\\d\\d(?::\\d\\d(?:\\.\\d+)?)?)"
                    + "(?:\\h?(?<half>[AaPp])[Mm])?(?: ?(?:(?<utc>Z|UTC|GMT)|(?<offset>[-+]\\d\\d(?::?\\d\\d)?)))?");

    private final String[] patterns;
    private transient volatile List<DateTimeFormatter> formats;

    private CsvDateNotation(Stream<String> patterns) {
        this.patterns = Stream.concat(patterns, UNAMBIGUOUS.stream()).toArray(String[]::new);
    }

    static Stream<CsvDateNotation> allowedBy(CsvOptions options) {
        return options.dateFormat()
                .map(pattern -> Stream.of(new CsvDateNotation(Stream.of(pattern))))
                .orElseGet(() -> Stream.of(
                        new CsvDateNotation(Stream.of("d/M/yyyy", "d-M-yyyy")),
                        new CsvDateNotation(Stream.of("M/d/yyyy", "M-d-yyyy"))));
    }

    /** Whether a moment that is written in the pattern comes back. That catches {@code mm} for the month and {@code hh} alone. */
    static boolean isPattern(String pattern) {
        ZonedDateTime moment = ZonedDateTime.of(2026, 11, 30, 15, 0, 0, 0, ZoneOffset.UTC);
        DateTimeFormatter format = format(pattern);
        String written = format.format(moment);
        TemporalAccessor read = format.parse(written);
        boolean hasTime = !written.equals(format.format(moment.plusMinutes(61)));
        return moment.toLocalDate().equals(read.query(TemporalQueries.localDate()))
                && (!hasTime || moment.toLocalTime().equals(read.query(TemporalQueries.localTime())));
    }

    @Override
    public String plain(String text) {
        if (formats == null) {
            formats = Stream.of(patterns).map(CsvDateNotation::format).toList();
        }
        for (DateTimeFormatter format : formats) {
            // Unlike parse, this turns other text down without the cost of an exception.
            if (format.parseUnresolved(text, new ParsePosition(0)) != null) {
                return plain(text, format);
            }
        }
        return null;
    }

    @Override
    public String option() {
        return "--date-format " + patterns[0];
    }

    private static String plain(String text, DateTimeFormatter format) {
        try {
            ParsePosition end = new ParsePosition(0);
            TemporalAccessor read = format.parse(text, end);
            String rest = text.substring(end.getIndex());
            LocalTime time = read.query(TemporalQueries.localTime());
            if (time == null) {
                String clock = rest.isEmpty() ? "" : plainTime(rest);
                return clock == null ? null : LocalDate.from(read) + clock;
            }
            String offset = read.query(TemporalQueries.zone()) == null
                    ? ""
                    : ZonedDateTime.from(read).getOffset().getId();
            return rest.isEmpty() ? LocalDate.from(read) + " " + time + offset : null;
        } catch (DateTimeException noSuchDay) {
            return null;
        }
    }

    private static String plainTime(String text) {
        Matcher time = TIME.matcher(text);
        if (!time.matches()) {
            return null;
        }
        int hour = Integer.parseInt(time.group("hour"));
        if (time.group("half") != null) {
            if (hour > 12) {
                return null;
            }
            hour = hour % 12 + (time.group("half").equalsIgnoreCase("p") ? 12 : 0);
        }
        String offset = time.group("utc") != null ? "Z" : Objects.toString(time.group("offset"), "");
        return (hour < 10 ? " 0" : " ") + hour + time.group("rest") + offset;
    }

    private static DateTimeFormatter format(String pattern) {
        return new DateTimeFormatterBuilder()
                .parseCaseInsensitive()
                .appendPattern(pattern)
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
