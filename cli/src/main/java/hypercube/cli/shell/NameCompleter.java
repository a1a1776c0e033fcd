package hypercube.cli.shell;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.gateway.BackgroundThreads;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes tables, columns and keywords. The catalogue is read in the background, so typing never waits for it. */
final class NameCompleter implements Completer {
    private static final List<String> KEYWORDS =
            List.of(("SELECT FROM WHERE JOIN ON AND OR NOT AS WITH GROUP ORDER BY HAVING "
                            + "LIMIT DISTINCT BETWEEN INTERVAL UNION EXPLAIN ANALYZE DESCRIBE SHOW TABLES SET CALL")
                    .split(" "));

    private volatile Map<String, List<String>> columnsByTable;

    NameCompleter(Map<String, List<String>> columnsByTable) {
        this.columnsByTable = columnsByTable;
    }

    void refresh(FailoverSession gateways) {
        BackgroundThreads.supply(() -> read(gateways.current())).thenAccept(fresh -> columnsByTable = fresh);
    }

    @Override
    public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
        boolean wantsTable =
                line.line().substring(0, line.cursor()).matches("(?is).*\\b(FROM|JOIN|DESCRIBE|schema)\\s+\\w*");
        (wantsTable ? columnsByTable.keySet() : after(line.word(), line.line()))
                .forEach(name -> candidates.add(new Candidate(name, name, null, null, null, null, false)));
    }

    /** What the word may become. After {@code t1.} come the columns of the table that the text calls t1. */
    List<String> after(String word, String text) {
        int dot = word.lastIndexOf('.');
        if (dot == 0) {
            return ShellInterpreter.COMMANDS;
        } else if (dot > 0) {
            var alias = word.substring(0, dot);
            return columnsOfTables("(\\s+AS)?\\s+" + Pattern.quote(alias), alias + " " + alias + " " + text)
                    .map(column -> alias + "." + column)
                    .toList();
        }
        boolean lowerCase = !word.isEmpty() && Character.isLowerCase(word.charAt(0));
        var keywords = KEYWORDS.stream().map(keyword -> lowerCase ? keyword.toLowerCase(Locale.ROOT) : keyword);
        return Stream.of(columnsByTable.keySet().stream(), columnsOfTables("", text), keywords)
                .flatMap(names -> names)
                .toList();
    }

    /** The columns of the tables that stand in the text before {@code suffix}, or of all tables if none does. */
    private Stream<String> columnsOfTables(String suffix, String text) {
        var tables = columnsByTable;
        var named = tables.keySet().stream()
                .filter(table -> text.matches("(?is).*\\b" + Pattern.quote(table) + suffix + "\\b.*"))
                .toList();
        Collection<String> chosen = named.isEmpty() ? tables.keySet() : named;
        return chosen.stream().flatMap(table -> tables.get(table).stream()).distinct();
    }

    private static Map<String, List<String>> read(GatewaySession gateway) {
        var tables = new TreeMap<String, List<String>>();
        for (var row : gateway.execute("SHOW TABLES", Map.of())) {
            String table = row.getAs("tableName");
            tables.put(table, gateway.withResultOf("TABLE `" + table + "`", rows -> List.of(rows.columns())));
        }
        return tables;
    }
}
