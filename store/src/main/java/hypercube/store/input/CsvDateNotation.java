package hypercube.store.input;

import com.google.common.base.Splitter;
import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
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
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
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

    /** Java takes a zone's name for some region's. These names have one offset each, and BST, IST, CST or PST have not. */
    private static final Map<String, String> OFFSETS = Splitter.on(' ')
            .withKeyValueSeparator('=')
            .split(
                    "WET=+00:00 WEST=+01:00 CET=+01:00 CEST=+02:00 EET=+02:00 EEST=+03:00 EST=-05:00 EDT=-04:00 MST=-07:00"
                            + " MDT=-06:00 PDT=-07:00 HKT=+08:00 SGT=+08:00 JST=+09:00 KST=+09:00 AEST=+10:00 AEDT=+11:00"
                            + " NZST=+12:00 NZDT=+13:00");

    private static final Pattern ZONE_NAME = Pattern.compile("\\b[A-Z]{3,4}\\b");

    /** Letters of a pattern that stand outside its quotes. */
    private static final String UNQUOTED = "(?=[^']*(?:'[^']*'[^']*)*$)";

    private static final Pattern ZONE_NAME_LETTERS = Pattern.compile("[zv]+" + UNQUOTED);
    private static final Pattern ZONE_LETTERS = Pattern.compile("[zvV]" + UNQUOTED);
    private static final Pattern SHORT_YEAR = Pattern.compile("(?<!y)yy(?!y)" + UNQUOTED);
    private static final Pattern DATE_AND_TIME = Pattern.compile("(?=(?:\\D*\\d){8}).*\\d:\\d\\d.*");

    private final boolean namesZones;
    private final String[] patterns;
    private transient volatile List<DateTimeFormatter> formats;

    private CsvDateNotation(Stream<String> patterns) {
        this.patterns = Stream.concat(patterns, UNAMBIGUOUS.stream()).toArray(String[]::new);
        this.namesZones = ZONE_NAME_LETTERS.matcher(this.patterns[0]).find();
    }

    static Stream<CsvDateNotation> allowedBy(CsvOptions options) {
        return options.dateFormat()
                .map(pattern -> Stream.of(new CsvDateNotation(
                        Stream.of(pattern, SHORT_YEAR.matcher(pattern).replaceAll("yyyy"))
                                .distinct())))
                .orElseGet(() -> Stream.of(
                        new CsvDateNotation(Stream.of("d/M/yyyy", "d-M-yyyy")),
                        new CsvDateNotation(Stream.of("M/d/yyyy", "M-d-yyyy"))));
    }

    /** Whether the text, which was not read, is a time where the user's pattern has a zone. */
    static boolean hasUnclearZone(String text, CsvOptions options) {
        return options.dateFormat().filter(ZONE_LETTERS.asPredicate()).isPresent()
                && text.length() <= 64
                && DATE_AND_TIME.matcher(text).matches();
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
    public String plain(String written) {
        if (written.length() > CsvValue.LONGEST) {
            return null;
        } else if (formats == null) {
            formats = Stream.of(patterns).map(CsvDateNotation::format).toList();
        }
        String text = namesZones
                ? ZONE_NAME.matcher(written).replaceAll(name -> OFFSETS.getOrDefault(name.group(), name.group()))
                : written;
        for (DateTimeFormatter format : formats) {
            // Unlike parse, this turns other text down without the cost of an exception.
            ParsePosition end = new ParsePosition(0);
            TemporalAccessor fields = format.parseUnresolved(text, end);
            if (fields != null && hasItsShape(fields, text.substring(end.getIndex()))) {
                return plain(text, format);
            }
        }
        return null;
    }

    /** A pattern does not claim a text of which it reads only the start, or whose year it takes for a day or a month. */
    private static boolean hasItsShape(TemporalAccessor fields, String rest) {
        return (rest.isEmpty() || TIME.matcher(rest).matches())
                && Stream.of(ChronoField.DAY_OF_MONTH, ChronoField.MONTH_OF_YEAR)
                        .noneMatch(field -> fields.isSupported(field) && fields.getLong(field) > 99);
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
            ZoneId zone = Optional.<ZoneId>ofNullable(read.query(TemporalQueries.offset()))
                    .orElse(read.query(TemporalQueries.zone()));
            LocalDate date = LocalDate.from(read);
            // An hour in which a region changes its clocks has two offsets, or none.
            List<String> offsets = zone == null
                    ? List.of("")
                    : zone.getRules().getValidOffsets(date.atTime(time)).stream()
                            .map(ZoneOffset::getId)
                            .toList();
            return rest.isEmpty() && offsets.size() == 1 ? date + " " + time + offsets.get(0) : null;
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
                .appendPattern(ZONE_NAME_LETTERS.matcher(pattern).replaceAll("VV"))
                .parseDefaulting(ChronoField.ERA, 1)
                .toFormatter(Locale.US)
                .withResolverStyle(ResolverStyle.STRICT);
    }
}
