package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.apache.hadoop.conf.Configuration;

/**
 * The first reading of a CSV file, or of a piece of it. It accounts for every record, and profiles the values of the rows.
 * The last row that is not empty is held back until the file ends, since it may be a total.
 */
final class CsvSurvey implements Serializable {
    private static final long serialVersionUID = 1;

    /** The records of one role. */
    private static final class Tally implements Serializable {
        private static final long serialVersionUID = 1;
        long count;
        long firstLine;

        void add(long more, long line) {
            firstLine = count == 0 ? line : firstLine;
            count += more;
        }
    }

    private final CsvLayout layout;
    private final CsvColumnProfile[] profiles;
    private final CsvTotals totals;
    private final Tally[] tallies = new Tally[CsvLayout.Role.values().length];
    private boolean footerHasBlankLines;

    /** The rows that were profiled, which are those above {@code held} that are not empty. */
    private long profiled;

    /** The last of those: its line, and its number among the rows. */
    private long lastLine;

    private long lastRow;
    private CsvLine held;
    private long heldRow;

    private CsvSurvey(CsvLayout layout) {
        this.layout = layout;
        List<CsvNotation> notations = CsvNotation.allowedBy(layout.file().options());
        this.profiles = layout.names().stream()
                .map(name ->
                        new CsvColumnProfile(name, notations, layout.header().firstLine()))
                .toArray(CsvColumnProfile[]::new);
        this.totals = new CsvTotals(layout);
        for (int at = 0; at < tallies.length; at++) {
            tallies[at] = new Tally();
        }
    }

    static CsvSurvey of(CsvTask task, Configuration hadoop) {
        CsvSurvey survey = new CsvSurvey(task.layout());
        List<String> nulls = task.layout().file().options().nulls();
        long records = 0;
        for (Iterator<CsvLine> lines = task.records(hadoop); lines.hasNext(); records++) {
            survey.add(lines.next(), nulls);
        }
        if (records != task.piece().records()) {
            throw new CodedException(
                    ErrorCode.CORRUPT_FILE,
                    "Cannot read %s exactly: from line %d on it has %,d records, and gave %,d. It may have changed meanwhile."
                            .formatted(
                                    task.layout().file().path(),
                                    task.piece().firstLine(),
                                    task.piece().records(),
                                    records));
        }
        return survey;
    }

    /** One survey for each file, from those of all tasks in their order. */
    static List<CsvSurvey> byFile(List<CsvTask> tasks, List<CsvSurvey> surveys) {
        List<CsvSurvey> files = new ArrayList<>();
        for (int at = 0; at < tasks.size(); at++) {
            if (tasks.get(at).startsFile()) {
                files.add(surveys.get(at));
            } else {
                files.get(files.size() - 1).merge(surveys.get(at));
            }
        }
        return files;
    }

    CsvLayout layout() {
        return layout;
    }

    /** @param column its place among the layout's names */
    CsvColumnProfile profile(int column) {
        return profiles[column];
    }

    /** The rows to load, once the survey is finished. */
    long rows() {
        return lastRow;
    }

    /** The line on which the last of them starts. */
    long lastLine() {
        return lastLine;
    }

    /** Decides where the whole file's rows end, and reports all that is left out below the header. */
    void finish(Consumer<String> notes) {
        CsvFile file = layout.file();
        if (held != null
                && layout.header().width() == 1
                && file.options().footerLines().isEmpty()
                && held.stripped(0).matches("\\(\\d+ rows?\\)")) {
            throw file.malformed(
                    held.number(),
                    "this may be a count of the rows. Leave it out with %s, or give --footer 0 to load it"
                            .formatted(layout.footerOption(held)));
        }
        boolean mayDropTotal = file.options().footerLines().isEmpty() || footerHasBlankLines;
        if (held != null && totals.endsWithTotal(held, mayDropTotal)) {
            notes.accept("%s: left out the total, from line %d on. --footer 0 keeps every row."
                    .formatted(file.name(), held.number()));
        } else {
            release(file.options().nulls());
            if (lastRow < tally(CsvLayout.Role.ROW).count) {
                notes.accept(
                        "%s: left out the empty rows at the end. --footer 0 keeps every row.".formatted(file.name()));
            }
        }
        if (profiled < lastRow) {
            notes.accept(file.name() + ": rows of empty fields between the others were loaded as rows of NULLs.");
        }
        report(CsvLayout.Role.FOOTER, "the footer", notes);
        report(CsvLayout.Role.SKIPPED, "the rows that --skip names", notes);
        report(CsvLayout.Role.REPEATED_HEADER, "the lines that repeat the header", notes);
    }

    private void report(CsvLayout.Role role, String what, Consumer<String> notes) {
        Tally left = tally(role);
        if (left.count > 0) {
            notes.accept("%s: left out %s, from line %d on: %,d in all."
                    .formatted(layout.file().name(), what, left.firstLine, left.count));
        }
    }

    private void add(CsvLine line, List<String> nulls) {
        CsvLayout.Role role = layout.roleOf(line);
        tally(role).add(1, line.number());
        if (role == CsvLayout.Role.FOOTER) {
            footerHasBlankLines |= line.width() == 1 && line.isBlank();
        } else if (role == CsvLayout.Role.ROW
                && (!line.isEmpty()
                        || layout.header().width() == 1
                        || layout.file().options().keepsEveryRow())) {
            release(nulls);
            held = line;
            heldRow = tally(role).count;
        }
    }

    /** Takes the row that was held back for one like any other. */
    private void release(List<String> nulls) {
        if (held == null) {
            return;
        }
        String[] fields = layout.fieldsOf(held, nulls);
        for (int at = 0; at < profiles.length; at++) {
            profiles[at].add(fields[at], layout.file(), held.number());
        }
        totals.add(held);
        profiled++;
        lastLine = held.number();
        lastRow = heldRow;
        held = null;
    }

    private void merge(CsvSurvey later) {
        long rowsAbove = tally(CsvLayout.Role.ROW).count;
        if (later.held != null) {
            release(layout.file().options().nulls());
            held = later.held;
            heldRow = rowsAbove + later.heldRow;
        }
        if (later.profiled > 0) {
            profiled += later.profiled;
            lastLine = later.lastLine;
            lastRow = rowsAbove + later.lastRow;
        }
        for (int at = 0; at < profiles.length; at++) {
            profiles[at].merge(later.profiles[at]);
        }
        totals.merge(later.totals);
        for (int at = 0; at < tallies.length; at++) {
            tallies[at].add(later.tallies[at].count, later.tallies[at].firstLine);
        }
        footerHasBlankLines |= later.footerHasBlankLines;
    }

    private Tally tally(CsvLayout.Role role) {
        return tallies[role.ordinal()];
    }
}
