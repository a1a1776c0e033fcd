package hypercube.store.input;

import java.time.Month;
import java.util.Currency;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Knows the texts that are meant as numbers or dates, although no notation reads them without an option. */
final class CsvLookalikes {
    private static final int LONGEST = 64;
    private static final Pattern WITH_UNIT = Pattern.compile("[-+(]?(?:%1$s\\h?%2$s|%2$s\\h?(?:%1$s|%%))\\)?"
            .formatted(
                    Currency.getAvailableCurrencies().stream()
                            .map(Currency::getCurrencyCode)
                            .collect(Collectors.joining(
                                    "|",
                                    "(?:[A-Z]{0,2}\\p{Sc}|\\b(?:kr\\.?|S?Fr\\.|Rs\\.|zł|Kč|Ft)|руб\\.?|\\b(?=[A-Z]{3}\\b)(?:",
                                    "))")),
                    "[-(]?\\d[\\d.,'\\h]{0,40}(?:--?|[\u2013\u2014)])?"));
    private static final Pattern WITH_SIDE = Pattern.compile("\\d[\\d.,'\\h]*[.,]\\d\\d\\h?(?:[CD][Rr]?|[SH])");
    private static final String MONTH = Stream.of(Month.values())
            .map(month -> month + "|" + month.name().substring(0, 3))
            .collect(Collectors.joining("|", "(?i:", ")"));
    private static final Pattern LIKE_A_DATE = Pattern.compile(
            "(?:\\d\\d?(?:/\\d\\d?/|[- ]\\p{L}{3}[- ])\\d\\d(?:\\d\\d)?|[0-3]\\d\\.[01]\\d\\.\\d\\d)(?: .*)?"
                    + "|(?:\\p{L}+, )?(?:\\d\\d?\\.? %1$s |%1$s +\\d\\d?,? |[0-3]\\d\\.[01]\\d\\.)".formatted(MONTH)
                    + "(?:19|20)\\d\\d(?: +\\d\\d?:\\d\\d\\S*(?: \\p{Lu}{2,4})?)?");

    private static final Pattern DATE_OR_VERSION = Pattern.compile(
            "(?:(?:%1$s\\.%2$s\\.|%1$s-%2$s-|%2$s-%1$s-)\\d\\d|\\d\\d-%2$s-%1$s)(?:,? \\d\\d?:\\d\\d(?::\\d\\d)?)?"
                    .formatted("(?:0?[1-9]|[12]\\d|3[01])", "(?:0?[1-9]|1[0-2])"));

    private CsvLookalikes() {}

    static boolean hasUnit(String text) {
        return text.length() <= LONGEST && WITH_UNIT.matcher(text).matches();
    }

    /** Whether letters for credit or debit stand in place of its sign. */
    static boolean hasSide(String text) {
        return text.length() <= LONGEST && WITH_SIDE.matcher(text).matches();
    }

    /** As {@code 5.1.26} or {@code 28-01-26}, which only the rest of its column can tell from a version or a bank's code. */
    static boolean mayBeAShortDate(String text) {
        return DATE_OR_VERSION.matcher(text).matches();
    }

    static boolean isLikeADate(String text) {
        return text.length() <= LONGEST && LIKE_A_DATE.matcher(text).matches();
    }
}
