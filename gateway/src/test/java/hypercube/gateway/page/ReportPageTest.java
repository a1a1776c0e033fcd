package hypercube.gateway.page;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.report.JoinEstimate;
import hypercube.core.report.JoinEstimate.AtomEstimate;
import hypercube.core.report.JoinReport;
import hypercube.core.report.OperatorReport;
import hypercube.core.report.QueryEstimate;
import hypercube.core.report.QueryReport;
import hypercube.core.report.ReductionReport;
import hypercube.gateway.Json;
import hypercube.testing.Chromium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Made-up nights of production's size, in a real browser. */
@Tag("slow")
@Timeout(120)
class ReportPageTest {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final int CELLS = 1956;
    private static final String HOSTILE = "</script><img src=x onerror=console.log(1)>{{scripts}}";

    @TempDir
    private Path folder;

    @Test
    void aLateNightOfTwoThousandQueriesWithAFaultAndAFailure() throws Exception {
        String html = night(2000);
        assertTrue(html.length() < 12_000_000, () -> html.length() + " characters");
        String page = render(html, "late-night", "#analyst-7/7");
        for (String words : List.of(
                "1,999 of 2,000",
                "Late by",
                ">deadline ",
                "Executor 12 was lost",
                "A run failed: BAD_SQL",
                "1,956 cells for 2,000 workers",
                "Busiest 150,000 rows",
                "A square is the busiest of 8 cells")) {
            assertTrue(page.contains(words), words);
        }
        assertEquals(2000, StringUtils.countMatches(page, "<tr data-query=\"") - 2, "rows besides the two events");
        assertEquals(7 % 6 + 3, StringUtils.countMatches(page, "<rect class=\"atom\""));
        assertFalse(page.contains("<img") || page.contains("NaN") || page.contains("undefined"));
    }

    @Test
    void aShortNightShowsEveryCellAndAnEmptyOneShowsItsHeadline() throws Exception {
        String page = render(night(12), "short-night", "");
        assertTrue(page.contains("Time to spare"));
        assertEquals(2 * CELLS, StringUtils.countMatches(page, "<title>Cell "));
        assertEquals(2 * (2000 - CELLS), StringUtils.countMatches(page, "<title>idle"));
        assertTrue(render(night(0), "empty-night", "").contains("0 of 0"));
    }

    private String render(String html, String name, String fragment) throws Exception {
        return Chromium.render(
                Files.writeString(folder.resolve(name + ".html"), html).toUri() + fragment, name, folder);
    }

    private static String night(int count) {
        Random random = new Random(1);
        ReportPage page = new ReportPage(count);
        List<Object> queries = new ArrayList<>();
        double[] lanes = new double[32];
        for (int number = 0; number < count; number++) {
            Arrays.sort(lanes);
            long startMillis = START_MILLIS + (long) (1000 * lanes[0]);
            double seconds = 5 + 60 * Math.pow(random.nextDouble(), 3);
            lanes[0] += seconds;
            String name = number == 3 ? HOSTILE : "analyst-%d/%d".formatted(number % 400, number);
            QueryReport report = ring(number, startMillis, random);
            page.add(name, Json.tree(report.fields()));
            Map<String, Object> run = new HashMap<>(report.fields());
            run.keySet().retainAll(List.of("estimated_rows", "shuffled_rows", "other_rows"));
            run.putAll(Map.of("started_epoch_millis", startMillis, "seconds", seconds));
            if (number == 3) {
                run.put("error", Map.of("code", "BAD_SQL", "message", HOSTILE));
            }
            queries.add(Map.of(
                    "name",
                    name,
                    "status",
                    number == 3 ? "failed" : "complete",
                    "completion_seconds",
                    lanes[0],
                    "runs",
                    List.of(run)));
        }
        return page.html(
                "A night",
                Map.of(
                        "started_epoch_millis",
                        START_MILLIS,
                        "deadline_epoch_millis",
                        START_MILLIS + 1_200_000,
                        "seconds",
                        Arrays.stream(lanes).max().orElseThrow(),
                        "queries",
                        queries));
    }

    /** Query 7 has one hot cell, and loses an executor. */
    private static QueryReport ring(int number, long startMillis, Random random) {
        int length = 3 + number % 6;
        long cellRows = number == 7 ? 50_000 : (long) Math.pow(10, 2 + 5 * random.nextDouble());
        List<AtomEstimate> atoms = IntStream.range(0, length)
                .mapToObj(at -> new AtomEstimate("t" + at, List.of("v" + at, "v" + (at + 1) % length), 6_000_000, 18))
                .toList();
        List<Long> rows = IntStream.range(0, CELLS)
                .mapToObj(cell -> (long) (cellRows * (number == 7 && cell == 99 ? 3 : 1 + random.nextGaussian() / 25)))
                .toList();
        var estimate = new JoinEstimate(
                2000, CELLS, Map.of("v0", 18, "v1", 18), atoms, CELLS * cellRows, cellRows, 1L << 40, 0, 1, List.of());
        var lost = new JoinReport.Event(startMillis + 2000, "Executor 12 was lost");
        var ledger = new JoinReport(
                2000,
                1,
                rows.stream().mapToLong(Long::longValue).sum(),
                0,
                rows,
                rows.stream().map(each -> each / 50 + random.nextInt(400)).toList(),
                Map.of("survey", 900L, "plan", 40L, "shuffle", 2000L, "join", 4000L),
                number == 7 ? List.of(lost) : List.of());
        return new QueryReport(
                new QueryEstimate(List.of(estimate), List.of(), List.of()),
                List.of(ledger),
                0,
                0,
                0,
                ReductionReport.NONE,
                OperatorReport.NONE,
                0,
                0);
    }
}
