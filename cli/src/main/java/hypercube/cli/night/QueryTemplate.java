package hypercube.cli.night;

import java.util.Locale;
import java.util.regex.Pattern;

/** A query's text without its constants. Queries of one shape tend to take about as long as each other. */
record QueryTemplate(String text) {
    private static final Pattern COMMENT_OR_CONSTANT = Pattern.compile("--[^\\n]*|'[^']*'|\\b\\d[\\d.]*");

    static QueryTemplate of(String sql) {
        var bare = COMMENT_OR_CONSTANT.matcher(sql).replaceAll("");
        return new QueryTemplate(bare.replaceAll("\\s+", "").toLowerCase(Locale.ROOT));
    }
}
