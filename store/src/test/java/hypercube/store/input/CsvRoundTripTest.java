package hypercube.store.input;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.store.RandomCsvExport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.types.StructType;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Random exports, read by the loader's own passes but without Spark's jobs. {@code -Dcsv.cases=20000} runs more. */
@Tag("slow")
class CsvRoundTripTest {
    private static final Configuration HADOOP = new Configuration();

    @Test
    void anExportLoadsExactlyOrNamesTheOptionsWithWhichItDoes(@TempDir Path folder) throws IOException {
        int cases = Integer.getInteger("csv.cases", 600);
        int unambiguous = 0;
        List<String> failures = new ArrayList<>();
        for (int seed = 0; seed < cases; seed++) {
            try {
                RandomCsvExport export = new RandomCsvExport(seed, folder);
                unambiguous += export.hasOneReading() ? 1 : 0;
                export.check(CsvRoundTripTest::load);
            } catch (AssertionError failure) {
                failures.add("Seed " + seed + ": " + failure.getMessage());
            }
        }
        assertTrue(failures.isEmpty(), () -> failures.size() + " cases failed. " + failures.get(0));
        assertTrue(20 * unambiguous > cases, "Only " + unambiguous + " exports had to load without options");
    }

    private static List<List<Object>> load(List<Path> files, Map<String, String> given, String columns) {
        CsvOptions options = new CsvOptions(given);
        Optional<InputSchema> table =
                columns.isEmpty() ? Optional.empty() : Optional.of(new InputSchema("t", StructType.fromDDL(columns)));
        Set<String> known = CsvLoadPlan.knownNames(table, options);
        Consumer<String> notes = note -> {};
        List<CsvTask> tasks = files.stream()
                .map(path -> new CsvFile(path.toString(), path.toFile().length(), List.of(), options))
                .flatMap(file -> CsvLayout.tasksOf(file, known, HADOOP, notes).stream())
                .toList();
        CsvLoadPlan plan = new CsvLoadPlan(
                tasks,
                all -> all.stream().map(task -> CsvSurvey.of(task, HADOOP)).toList(),
                table,
                new StoredColumns(List.of(), HADOOP),
                notes);
        List<List<Object>> rows = new ArrayList<>();
        plan.conversions()
                .forEach(piece -> piece.rows(HADOOP, notes).forEachRemaining(row -> rows.add(Arrays.asList(row))));
        assertEquals(plan.rows(), rows.size());
        return rows;
    }
}
