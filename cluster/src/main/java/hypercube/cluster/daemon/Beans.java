package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cluster.config.Site;
import hypercube.cluster.layout.Port;
import hypercube.cluster.report.Http;
import java.io.IOException;
import java.util.Map;

/** What an HDFS daemon on this machine says about itself. */
record Beans(Site site, Port port) {
    /** @throws IOException also if the daemon has not got far enough to have the bean */
    JsonNode read(String service, String name) throws IOException {
        var url = "%s/jmx?qry=Hadoop:service=%s,name=%s".formatted(site.endpoint(port), service, name);
        var bean = new Http(site.layout().patience(), Map.of()).json(url).at("/beans/0");
        if (bean.isMissingNode()) {
            throw new IOException("it is still starting");
        }
        return bean;
    }
}
