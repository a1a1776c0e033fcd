package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What a query has told of its reductions so far. Each part is known before the next.
 *
 * @param layout the one that the query uses, with a reserve for building it again
 * @param ceilings over the blocks whose first pass may have been sent
 * @param measured over the blocks whose reduction has ended
 */
public record ReductionReport(
        Optional<LayoutEstimate> layout, Optional<ReductionFigures> ceilings, Optional<ReductionFigures> measured) {
    public static final ReductionReport NONE =
            new ReductionReport(Optional.empty(), Optional.empty(), Optional.empty());

    /** With another block of the same query. */
    public ReductionReport and(ReductionReport other) {
        return new ReductionReport(
                layout.or(other::layout), sum(ceilings, other.ceilings), sum(measured, other.measured));
    }

    /** What is told in advance, in paragraphs like those of {@link QueryEstimate#text}. */
    public List<String> paragraphs() {
        return Stream.concat(
                        layout
                                .map(
                                        cost -> "Layout: " + cost.text()
                                                + "\n  - Half of those rows are in reserve, and none move while the layout is there and whole.\n")
                                .stream(),
                        ceilings.map(most -> "Ceilings: " + most.text() + "\n").stream())
                .toList();
    }

    Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        layout.ifPresent(cost -> fields.put("layout", cost.fields()));
        ceilings.ifPresent(most -> fields.put("ceilings", most.fields()));
        measured.ifPresent(figures -> fields.put("reduction", figures.fields()));
        return fields;
    }

    private static Optional<ReductionFigures> sum(Optional<ReductionFigures> one, Optional<ReductionFigures> other) {
        return Stream.concat(one.stream(), other.stream()).reduce(ReductionFigures::plus);
    }
}
