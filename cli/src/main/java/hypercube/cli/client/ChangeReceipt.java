package hypercube.cli.client;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.Row;

/** The answer to a statement or a rollback that is saved, as {@code CALL change} gives it. */
public record ChangeReceipt(Row answer) {
    static String repeat(long version) {
        return "This is a repeat: the key was saved as version %d already, and nothing was changed now."
                .formatted(version);
    }

    public Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>(Map.of("status", "complete"));
        for (String name : answer.schema().fieldNames()) {
            Optional.ofNullable(answer.getAs(name)).ifPresent(value -> fields.put(name, value));
        }
        return fields;
    }

    public String text() {
        long version = answer.<Long>getAs("version");
        if (answer.<Boolean>getAs("repeated")) {
            return repeat(version);
        }
        String saved = "Saved as version " + version + ".";
        if (answer.getAs("name") == null || answer.<Long>getAs("rows") + answer.<Long>getAs("rows_before") == 0) {
            return saved;
        }
        return "%s: rows %,d, before %,d; files removed %,d, added %,d.\n%s"
                .formatted(
                        answer.<String>getAs("name"),
                        answer.<Long>getAs("rows"),
                        answer.<Long>getAs("rows_before"),
                        answer.<Integer>getAs("files_removed"),
                        answer.<Integer>getAs("files_added"),
                        saved);
    }
}
