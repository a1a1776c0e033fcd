package hypercube.gateway.page;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.apache.commons.text.StringSubstitutor;

/** One HTML file that needs nothing else: its data as JSON, and the scripts that draw it. */
final class PageTemplate {
    private PageTemplate() {}

    /** @param drawsNetworks whether it needs Cytoscape.js, which adds 400 KB */
    static String fill(JsonNode data, List<String> scripts, boolean drawsNetworks) {
        var parts = Map.of(
                "style", resource("page.css"),
                "library", drawsNetworks ? cytoscape() : "",
                "scripts", scripts.stream().map(name -> resource(name + ".js")).collect(Collectors.joining("\n")),
                // With no "<" in it, nothing in the data can end its script element.
                "data", data.toString().replace("<", "\\u003c"));
        return new StringSubstitutor(parts, "{{", "}}")
                .setDisableSubstitutionInValues(true)
                .replace(resource("page.html"));
    }

    private static String cytoscape() {
        var webJar = new Properties();
        try {
            webJar.load(new StringReader(resource("/META-INF/maven/org.webjars.npm/cytoscape/pom.properties")));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
        return resource("/META-INF/resources/webjars/cytoscape/%s/dist/cytoscape.min.js"
                .formatted(webJar.getProperty("version")));
    }

    private static String resource(String name) {
        try {
            return IOUtils.toString(PageTemplate.class.getResource(name), UTF_8);
        } catch (IOException missingFromTheJar) {
            throw new UncheckedIOException(missingFromTheJar);
        }
    }
}
