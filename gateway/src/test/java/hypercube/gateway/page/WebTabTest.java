package hypercube.gateway.page;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.internals.WebTab;
import hypercube.gateway.query.ServerContext;
import hypercube.testing.Chromium;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
@Timeout(180)
class WebTabTest {
    private static final Map<String, String> SETTINGS =
            Map.of("spark.master", "local[2]", "spark.ui.enabled", "true", "spark.ui.port", "0");
    private static final String TRIANGLE = """
            WITH e AS (SELECT id % 101 AS src, id % 103 AS dst FROM range(2000))
            SELECT '<b>"' FROM e x JOIN e y ON y.src = x.dst JOIN e z ON z.src = y.dst AND z.dst = x.src""";

    @Test
    void aRealQueryAppearsInSparksWebUi(@TempDir Path home) throws Exception {
        SETTINGS.forEach(System::setProperty);
        SparkSession session = SessionFactory.embedded(home);
        try {
            WebTab.attach(
                    session.sparkContext(),
                    () -> RecentQueries.html(ServerContext.current().queries().all()));
            session.conf().set("spark.hypercube.workers", 27);
            session.conf().set(SessionSettingsGuard.DEADLINE, System.currentTimeMillis() + 3_600_000);
            SessionFactory.call(session, "CALL run(:sql)", Map.of("sql", TRIANGLE));

            String tab = Chromium.render(session.sparkContext().uiWebUrl().get() + "/hypercube/", "web-tab", home);
            assertTrue(tab.contains("href=\"/jobs/\"") && tab.contains("href=\"/hypercube/\""));
            // The browser prints no frame's elements, so the frame's page is opened once more by itself.
            String framed = StringEscapeUtils.unescapeHtml4(StringUtils.substringBetween(tab, "srcdoc=\"", "\""));
            Path file = Files.writeString(home.resolve("framed.html"), framed);
            String page = Chromium.render(file.toUri().toString(), "web-tab-frame", home);
            for (String words :
                    List.of("1 of 1", "Time to spare", "for 27 workers", "<title>Cell 0", "'&lt;b&gt;\"'")) {
                assertTrue(page.contains(words), words);
            }
            assertEquals(3, StringUtils.countMatches(page, "<circle class=\"variable"));
        } finally {
            session.stop();
            SETTINGS.keySet().forEach(System::clearProperty);
        }
    }
}
