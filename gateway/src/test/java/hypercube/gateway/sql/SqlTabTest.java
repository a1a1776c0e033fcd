package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.jdk.javaapi.CollectionConverters;

/** A query that a procedure runs is an SQL execution of its own, whose join shows the figures of its report. */
@Tag("slow")
@Timeout(180)
class SqlTabTest {
    private static final String TRIANGLE = """
            WITH e AS (SELECT id % 101 AS src, id % 103 AS dst FROM range(2000))
            SELECT x.src FROM e x JOIN e y ON y.src = x.dst JOIN e z ON z.src = y.dst AND z.dst = x.src""";

    @Test
    void aJoinShowsWhatItsReportSays(@TempDir Path home) throws Exception {
        SparkSession session = SessionFactory.embedded(home);
        try {
            session.conf().set("spark.hypercube.workers", 27);
            var answer = SessionFactory.call(session, "CALL run(:sql)", Map.of("sql", TRIANGLE));
            var report = Json.read(answer.get(0).getAs("report"), JsonNode.class);
            while (shownForTheJoin(session).isEmpty()) {
                Thread.sleep(20);
            }
            var shown = shownForTheJoin(session);
            Map.of(
                            "cells",
                            "cells",
                            "estimated_rows",
                            "estimated rows",
                            "shuffled_rows",
                            "shuffled rows",
                            "result_rows",
                            "number of output rows")
                    .forEach((field, metric) -> assertEquals(
                            report.get(field).asText(), shown.get(metric).replace(",", "")));
        } finally {
            session.stop();
        }
    }

    /** Empty until the status store has heard of the execution's end. */
    private static Map<String, String> shownForTheJoin(SparkSession session) {
        var store = session.sharedState().statusStore();
        var byName = new HashMap<String, String>();
        for (var execution : CollectionConverters.asJava(store.executionsList())) {
            if (execution.metricValues() != null) {
                var values = CollectionConverters.asJava(execution.metricValues());
                CollectionConverters.asJava(
                                store.planGraph(execution.executionId()).allNodes())
                        .stream()
                        .filter(node -> node.name().equals("CubeJoin"))
                        .flatMap(node -> CollectionConverters.asJava(node.metrics()).stream())
                        .forEach(metric -> byName.put(metric.name(), values.get(metric.accumulatorId())));
            }
        }
        return byName;
    }
}
