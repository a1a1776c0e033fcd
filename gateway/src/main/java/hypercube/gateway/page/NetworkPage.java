package hypercube.gateway.page;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.apache.commons.text.StringEscapeUtils;

/** A page that draws one result's rings or paths. */
public record NetworkPage(String html) {
    public static NetworkPage of(JsonNode network) {
        return new NetworkPage(PageTemplate.fill(network, List.of("draw", "network", "network-page"), true));
    }

    /** For a notebook's output cell. The frame keeps the page's scripts and styles away from the notebook's. */
    public String framed() {
        return "<div><iframe sandbox=\"allow-scripts\" style=\"width:100%;height:760px;border:0\" srcdoc=\""
                + StringEscapeUtils.escapeHtml4(html) + "\"></iframe></div>";
    }
}
