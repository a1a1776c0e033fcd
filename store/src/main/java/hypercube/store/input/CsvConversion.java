package hypercube.store.input;

import com.google.common.collect.Iterators;
import java.io.Serializable;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;

/**
 * Turns a piece of a CSV file into rows of the table, as the survey of the whole file has decided.
 *
 * @param lastLine the line on which the file's last row starts
 * @param order for each of the table's columns, its place among the file's
 */
record CsvConversion(CsvTask task, long lastLine, int[] order, CsvColumn[] columns) implements Serializable {
    Iterator<Object[]> rows(Configuration hadoop, Consumer<String> notes) {
        CsvLayout layout = task.layout();
        List<String> nulls = layout.file().options().nulls();
        Set<String> noted = new HashSet<>();
        Consumer<String> eachOnce = note -> {
            if (noted.add(note)) {
                notes.accept(note);
            }
        };
        Iterator<CsvLine> rows = Iterators.filter(
                task.records(hadoop), line -> line.number() <= lastLine && layout.roleOf(line) == CsvLayout.Role.ROW);
        return Iterators.transform(rows, line -> {
            String[] fields = layout.fieldsOf(line, nulls);
            Object[] values = new Object[columns.length];
            for (int at = 0; at < values.length; at++) {
                values[at] = columns[at].value(fields[order[at]], layout.file(), line.number(), eachOnce);
            }
            return values;
        });
    }
}
