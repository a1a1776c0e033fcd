package hypercube.core.report;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * What a reduction has left of one scan of a table.
 *
 * @param filteredRows about how many rows pass the scan's own filters
 * @param remark what has thinned it, or what has kept it from being thinned
 */
public record ScanEstimate(String table, long filteredRows, long rows, String remark) {
    Map<String, Object> fields() {
        var fields = new LinkedHashMap<String, Object>();
        fields.put("table", table);
        fields.put("filtered_rows", filteredRows);
        fields.put("rows", rows);
        fields.put("remark", remark);
        return fields;
    }

    /** A line for each, in the order of the query's plan. */
    static String text(List<ScanEstimate> scans) {
        int width = scans.stream().mapToInt(scan -> scan.table.length()).reduce("Scan".length(), Math::max);
        String heading = ("%-" + (width + 2) + "s %15s %15s\n").formatted("Scans", "filtered", "left");
        String line = "  %-" + width + "s %,15d %,15d  %s\n";
        return scans.stream()
                .map(scan -> line.formatted(scan.table, scan.filteredRows, scan.rows, scan.remark))
                .collect(Collectors.joining("", heading, ""));
    }
}
