package hypercube.gateway.night;

import java.util.Locale;
import java.util.regex.Pattern;

/** A query's text without its constants. Queries of one shape tend to take about as long as each other. */
record QueryTemplate(String text) {
    private static final Pattern COMMENT_OR_CONSTANT = Pattern.compile("--[^\\n]*|'[^']*'|\\b\\d[\\d.]*");

    /** A short text that is equal for the queries of one shape. */
    static String digestOf(String sql) {
        return Integer.toHexString(of(sql).text().hashCode());
    }

    static QueryTemplate of(String sql) {
        var bare = COMMENT_OR_CONSTANT.matcher(sql).replaceAll("");
        return new QueryTemplate(bare.replaceAll("\\s+", "").toLowerCase(Locale.ROOT));
    }
}
