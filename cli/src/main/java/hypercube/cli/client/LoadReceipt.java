package hypercube.cli.client;

import java.util.List;
import org.apache.spark.sql.Row;

/**
 * The answer to a load that is saved.
 *
 * @param tables none if an earlier load with the same key made the version
 */
public record LoadReceipt(long version, List<Table> tables) {
    public record Table(String name, long rows, String columns, List<String> notes) {}

    static LoadReceipt of(Row answer) {
        return new LoadReceipt(
                answer.<Long>getAs("version"),
                answer.<Row>getList(answer.fieldIndex("tables")).stream()
                        .map(table -> new Table(
                                table.getString(0),
                                table.getLong(1),
                                table.getString(2),
                                List.copyOf(table.getList(3))))
                        .toList());
    }

    public boolean repeated() {
        return tables.isEmpty();
    }

    public String text() {
        if (repeated()) {
            return ChangeReceipt.repeat(version);
        }
        StringBuilder text = new StringBuilder();
        for (Table table : tables) {
            text.append(line("%s: %,d %s (%s)"
                    .formatted(table.name, table.rows, table.rows == 1 ? "row" : "rows", table.columns)));
            table.notes.forEach(note -> text.append(line("  " + note)));
        }
        return text + "Saved as version " + version + ".";
    }

    /** Names come from the user's files, and must not steer the terminal. */
    private static String line(String text) {
        return text.replaceAll("\\p{Cc}", " ") + "\n";
    }
}
