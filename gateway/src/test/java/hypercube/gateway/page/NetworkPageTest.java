package hypercube.gateway.page;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.client.SessionFactory;
import hypercube.testing.Chromium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From a query to its drawing, in a real browser. */
@Tag("slow")
class NetworkPageTest {
    private static final String HOSTILE = "</script><img src=x onerror=console.log(1)>\"&lt;{{data}}";
    private static final String RINGS =
            "FROM rings(TABLE(paid), 'payer', 'payee', 2, 5, time => 'at', amount => 'cents', tolerance => 0.5)";

    @TempDir
    static Path home;

    private static SparkSession session;

    @BeforeAll
    static void start() {
        System.setProperty("spark.master", "local[2]");
        session = SessionFactory.embedded(home);
        session.sql("""
                CREATE TEMP VIEW paid AS
                SELECT payer, payee, 0.25 AS fee, 9000 - hour AS cents, DATE '2020-01-01' AS opened,
                       make_timestamp(2026, 3, 2, hour, 0, 0) AS at
                FROM VALUES ('Ada', 'Ben', 1), ('Ben', 'Cléo', 2), ('Cléo', 'Ada', 3), ('Ben', 'Dev', 4), ('Dev', 'Eve', 5),
                  ('Eve', 'Ada', 6), ('Fay', :name, 7), (:name, 'Fay', 8), ('Dev', 'Gus', 9) v(payer, payee, hour)
                """, Map.of("name", HOSTILE));
    }

    @AfterAll
    static void stop() {
        session.stop();
        System.clearProperty("spark.master");
    }

    @Test
    void ringsAreDrawnAndTheirTextStaysText() throws Exception {
        String page = render(draw(RINGS + " ORDER BY length").getAs("html"), "rings");
        assertTrue(page.contains("A network of 7 accounts and 8 hops") && page.contains("<canvas"), page);
        assertTrue(page.contains(
                "<td class=\"\">&lt;/script&gt;&lt;img src=x onerror=console.log(1)&gt;\"&amp;lt;{{data}}<"));
        assertFalse(page.contains("<img"));
        assertTrue(Chromium.pixels("rings", 0xc97a0b) > 200, "the chosen ring is painted");
    }

    @Test
    void pathsAreDrawnInANotebooksFrame() throws Exception {
        String cell = draw("FROM paths(TABLE(paid), 'payer', 'payee', from => 'Ada', time => 'at') ORDER BY -length")
                .getAs("notebook");
        render("<!DOCTYPE html><meta charset=utf-8>" + cell, "paths");
        assertTrue(Chromium.pixels("paths", 0xc97a0b) > 200, "the chosen path is painted");
    }

    @Test
    void aResultsReportHasItsNetworkAndTheGatewayKeepsNone() {
        Row answer = session.sql("CALL run(:sql, id => 'drawn')", Map.of("sql", RINGS))
                .first();
        JsonNode network = Json.read(answer.getAs("report"), JsonNode.class).get("network");
        assertEquals(3, network.get("routes").size());
        assertEquals(
                "cents",
                network.get("fields").get(network.get("amount").asInt()).asText());
        assertEquals(
                "at", network.get("fields").get(network.get("time").asInt()).asText());
        assertFalse(session.sql("CALL report('drawn')").first().mkString().contains("Ada"));
    }

    @Test
    void otherResultsAreRefused() {
        var failure = CodedFailure.of(assertThrows(Exception.class, () -> draw("FROM paid")));
        assertTrue(failure.message().contains("`accounts` and `hops`"), failure.message());
    }

    private static Row draw(String sql) {
        return session.sql("CALL draw(:sql)", Map.of("sql", sql)).first();
    }

    private static String render(String html, String name) throws Exception {
        return Chromium.render(
                Files.writeString(home.resolve(name + ".html"), html).toUri().toString(), name, home);
    }
}
