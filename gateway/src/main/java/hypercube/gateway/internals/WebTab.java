package hypercube.gateway.internals;

import jakarta.servlet.http.HttpServletRequest;
import java.util.function.Supplier;
import org.apache.commons.text.StringEscapeUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.ui.SparkUI;
import org.apache.spark.ui.SparkUITab;
import org.apache.spark.ui.UIUtils;
import org.apache.spark.ui.WebUIPage;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.xml.Node;
import scala.xml.Unparsed;

/** The tab "Hypercube" in Spark's web UI, behind the same filters as the other tabs. */
public final class WebTab extends SparkUITab {
    /** A frame of its own keeps Spark's styles and the page's apart. */
    private static final String FRAME =
            "<iframe title='Hypercube' style='width:100%%;height:calc(100vh - 130px);border:0' srcdoc=\"%s\"></iframe>";

    private WebTab(SparkUI ui, Supplier<String> html) {
        super(ui, "hypercube");
        attachPage(new WebUIPage("") {
            @Override
            public Seq<Node> render(HttpServletRequest request) {
                String page = StringEscapeUtils.escapeHtml4(html.get());
                Seq<Node> frame = new Unparsed(FRAME.formatted(page));
                return UIUtils.headerSparkPage(
                        request, "Hypercube", () -> frame, WebTab.this, Option.empty(), false, false);
            }
        });
    }

    /** Does nothing if the web UI is off. */
    public static void attach(SparkContext spark, Supplier<String> html) {
        if (spark.ui().isDefined()) {
            spark.ui().get().attachTab(new WebTab(spark.ui().get(), html));
        }
    }
}
