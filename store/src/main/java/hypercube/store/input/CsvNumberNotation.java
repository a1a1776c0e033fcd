package hypercube.store.input;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;

/**
 * Numbers with one decimal mark, and perhaps with marks between the thousands or an accountant's minus: {@code (1,234.50)}.
 *
 * @param unit what may stand before or after a number; empty if nothing may
 */
record CsvNumberNotation(char decimalMark, String unit) implements CsvNotation {
    private static final String SPACES = " \u00A0\u202F";
    private static final Pattern WITH_POINT = unsigned('.', ',');
    private static final Pattern WITH_COMMA = unsigned(',', '.');
    private static final Pattern DASH_FOR_ZEROS = Pattern.compile("(?<=\\d[.,])(?:--?|[\u2013\u2014])$");
    private static final Pattern NEGATIVE = Pattern.compile("[-\u2212] ?(.+)|(.+)-|\\((.+)\\)");

    static Stream<CsvNumberNotation> allowedBy(CsvOptions options) {
        return options.decimalMark()
                .orElse(".,")
                .chars()
                .mapToObj(mark ->
                        new CsvNumberNotation((char) mark, options.unit().orElse("")));
    }

    @Override
    public String plain(String text) {
        if (text.isEmpty() || text.length() > CsvValue.LONGEST) {
            return null;
        } else if ((decimalMark == '.' || !text.contains(".")) && CsvValue.isPlainNumber(text)) {
            return text;
        } else if (unit.isEmpty() && (Character.isLetter(text.charAt(0)) || text.contains(":"))) {
            return null;
        }
        String signed = withZerosForDash(withoutUnit(text));
        Matcher minus = NEGATIVE.matcher(signed);
        boolean negative = minus.matches();
        String digits = negative ? minus.replaceFirst("$1$2$3") : withoutPlus(signed);
        if (decimalMark == '.' && digits.endsWith(".") && CsvValue.plainPlaces(StringUtils.chop(digits)) == 0) {
            digits = StringUtils.chop(digits);
        }
        Matcher parts = (decimalMark == '.' ? WITH_POINT : WITH_COMMA).matcher(digits);
        if (!parts.matches()) {
            return null;
        }
        return (negative ? "-" : "")
                + StringUtils.defaultIfEmpty(StringUtils.getDigits(parts.group("whole")), "0")
                + (parts.group("places") == null ? "" : "." + parts.group("places"))
                + (parts.group("power") == null ? "" : "e%+d".formatted(Integer.valueOf(parts.group("power"))));
    }

    @Override
    public String option() {
        return "--decimal '" + decimalMark + "'";
    }

    /** A plus may follow an amount, as a minus may. But {@code 65+} is no number. */
    private String withoutPlus(String text) {
        if (text.endsWith("+") && text.indexOf(decimalMark) >= 0) {
            return StringUtils.chop(text);
        }
        return text.substring(text.startsWith("+") ? 1 : 0);
    }

    /** {@code 9,-} is {@code 9,00}. */
    private static String withZerosForDash(String text) {
        return StringUtils.containsAny(StringUtils.right(text, 1), "-\u2013\u2014")
                ? DASH_FOR_ZEROS.matcher(text).replaceFirst("00")
                : text;
    }

    private String withoutUnit(String text) {
        int at = unit.isEmpty() ? -1 : text.indexOf(unit);
        if (at < 0) {
            return text;
        }
        String before = StringUtils.strip(text.substring(0, at), SPACES);
        String after = StringUtils.strip(text.substring(at + unit.length()), SPACES);
        return StringUtils.getDigits(before).isEmpty()
                        || StringUtils.getDigits(after).isEmpty()
                ? before + after
                : text;
    }

    /** Digits are grouped in threes, or as in India: {@code 12,34,567}. */
    private static Pattern unsigned(char decimalMark, char groupMark) {
        String inThrees =
                "[1-9]\\d{0,2}(?<mark>[%s'\u2019%s])\\d{3}(?:\\k<mark>\\d{3}){0,12}".formatted(groupMark, SPACES);
        String indian = groupMark == ',' ? "|[1-9]\\d?(?:,\\d\\d){1,12},\\d{3}" : "";
        return Pattern.compile(
                "(?=[%1$s]?\\d)(?<whole>\\d*|%2$s)(?:[%1$s](?<places>\\d+))?(?:[eE](?<power>[-+]?\\d{1,3}))?"
                        .formatted(decimalMark, inThrees + indian));
    }
}
