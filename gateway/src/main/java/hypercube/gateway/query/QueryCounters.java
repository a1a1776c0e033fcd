package hypercube.gateway.query;

import java.util.Map;
import java.util.TreeMap;

/** Counts the queries that have ended since the gateway started, as Prometheus' counters. */
public final class QueryCounters {
    private static final double[] BUCKET_SECONDS = {0.1, 0.3, 1, 3, 10, 30, 100, 300, 1000, 3000};

    private final Map<String, Long> outcomes = new TreeMap<>();
    private final long[] buckets = new long[BUCKET_SECONDS.length];
    private long count;
    private double seconds;
    private long estimatedRows;
    private long shuffledRows;

    synchronized void add(TrackedQuery query) {
        String outcome = query.failure().map(why -> why.code().name()).orElse("COMPLETE");
        outcomes.merge("action=\"%s\",outcome=\"%s\"".formatted(query.request().action(), outcome), 1L, Long::sum);
        double took = query.elapsed().toNanos() / 1e9;
        for (int i = 0; i < buckets.length; i++) {
            buckets[i] += took <= BUCKET_SECONDS[i] ? 1 : 0;
        }
        count++;
        seconds += took;
        estimatedRows += query.report().estimate().rows();
        shuffledRows += query.report().shuffledRows();
    }

    public synchronized String prometheus() {
        var text = new StringBuilder("# TYPE hypercube_queries_total counter\n");
        outcomes.forEach((labels, n) -> text.append("hypercube_queries_total{" + labels + "} " + n + "\n"));
        text.append("# TYPE hypercube_query_seconds histogram\n");
        for (int i = 0; i < buckets.length; i++) {
            text.append("hypercube_query_seconds_bucket{le=\"" + BUCKET_SECONDS[i] + "\"} " + buckets[i] + "\n");
        }
        return text + """
                hypercube_query_seconds_bucket{le="+Inf"} %1$s
                hypercube_query_seconds_count %1$s
                hypercube_query_seconds_sum %2$s
                # TYPE hypercube_estimated_rows_total counter
                hypercube_estimated_rows_total %3$s
                # TYPE hypercube_shuffled_rows_total counter
                hypercube_shuffled_rows_total %4$s
                """.formatted(count, seconds, estimatedRows, shuffledRows);
    }
}
