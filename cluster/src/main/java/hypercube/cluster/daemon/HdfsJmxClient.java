package hypercube.cluster.daemon;

import com.fasterxml.jackson.databind.JsonNode;
import hypercube.cluster.config.NodeContext;
import hypercube.cluster.report.HttpRequests;
import hypercube.cluster.spec.Port;
import hypercube.cluster.spec.SecretsFolder;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/** Reads the JMX beans of an HDFS daemon on this machine. */
record HdfsJmxClient(NodeContext context, Port port) {
    /** A supervisor asks several times a second, and a connection is kept only for the same context. */
    private static final Map<SecretsFolder, SSLContext> CONTEXTS = new ConcurrentHashMap<>();

    /** @throws IOException also if the daemon has not got far enough to have the bean */
    JsonNode read(String service, String name) throws IOException {
        return ask("qry=Hadoop:service=%s,name=%s".formatted(service, name));
    }

    /** One attribute, from a bean whose others are costly. */
    String read(String service, String name, String attribute) throws IOException {
        return ask("get=Hadoop:service=%s,name=%s::%s".formatted(service, name, attribute))
                .path(attribute)
                .asText();
    }

    private JsonNode ask(String query) throws IOException {
        var url = context.endpoint(port) + "/jmx?" + query;
        var tls = context.spec().secrets().map(secrets -> CONTEXTS.computeIfAbsent(secrets, SecretsFolder::tls));
        var bean = new HttpRequests(context.spec().patience(), Map.of(), tls)
                .json(url)
                .at("/beans/0");
        if (bean.isMissingNode()) {
            throw new IOException("it is still starting");
        }
        return bean;
    }
}
