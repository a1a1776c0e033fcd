package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The plan for one block of inner joins.
 *
 * @param workers how many workers the grid was laid out for; those beyond {@code cells} are idle
 * @param notes what the planner did and what it saved, and its advice, as whole sentences
 */
public record JoinEstimate(
        int workers,
        int cells,
        Map<String, Integer> shares,
        List<AtomEstimate> atoms,
        long rows,
        long workerRowsMax,
        long textbookRows,
        long surveyBytes,
        int surveyPasses,
        List<String> notes) {

    /** One use of a table: the variables that it holds, its rows after filters, and the copies made of each. */
    public record AtomEstimate(String name, List<String> variables, long rows, double copies) {
        Map<String, Object> fields() {
            return Map.of("name", name, "variables", variables, "rows", rows, "copies", copies);
        }
    }

    /** With the filters and passes of a reduction that came first, and with more notes before the others. */
    public JoinEstimate after(long filterBytes, int passes, List<String> first) {
        var all = Stream.concat(first.stream(), notes.stream()).toList();
        return new JoinEstimate(
                workers,
                cells,
                shares,
                atoms,
                rows,
                workerRowsMax,
                textbookRows,
                surveyBytes + filterBytes,
                surveyPasses + passes,
                all);
    }

    Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("workers", workers);
        fields.put("cells", cells);
        fields.put("idle_workers", Math.max(0, workers - cells));
        fields.put("shares", shares);
        fields.put("atoms", atoms.stream().map(AtomEstimate::fields).toList());
        fields.put("estimated_rows", rows);
        fields.put("notes", notes);
        return fields;
    }

    String text() {
        var text = new StringBuilder();
        text.append("One round on %,d cells, for %,d workers%n".formatted(cells, workers));
        shares.forEach((dimension, share) -> text.append("  share %,5d  %s%n".formatted(share, dimension)));
        for (AtomEstimate atom : atoms) {
            text.append("  %,15d rows x %6.1f copies  %s%n".formatted(atom.rows(), atom.copies(), atom.name()));
        }
        text.append("Estimate: %,d rows shuffled, %,d to the busiest cell (textbook cube: %,d)%n"
                .formatted(rows, workerRowsMax, textbookRows));
        notes.forEach(note -> text.append("  - ").append(note).append('\n'));
        return text.toString();
    }
}
