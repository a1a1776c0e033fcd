package hypercube.cluster.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import hypercube.core.files.JsonMappers;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URL;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;

/** Small requests with a time limit, from a JVM that must stay small. Any answer but success is an IOException. */
public record HttpRequests(Duration timeout, Map<String, String> headers, Optional<SSLContext> tls) {
    public static final ObjectMapper JSON = JsonMappers.create();

    /** The JDK uses a connection again only for the same factory, and a context makes a new one each time. */
    private static final Map<SSLContext, SSLSocketFactory> FACTORIES = Collections.synchronizedMap(new WeakHashMap<>());

    /** Without TLS. */
    public HttpRequests(Duration timeout, Map<String, String> headers) {
        this(timeout, headers, Optional.empty());
    }

    /** The server is there, and says why it cannot serve now. */
    public static final class Unavailable extends IOException {
        private static final long serialVersionUID = 1;

        Unavailable(String reason) {
            super(reason);
        }
    }

    public JsonNode json(String url) throws IOException {
        return JSON.readTree(send("GET", url));
    }

    public byte[] send(String method, String url) throws IOException {
        try (var body = open(method, url)) {
            return body.readAllBytes();
        }
    }

    void download(String url, Path target) throws IOException {
        try (var body = open("GET", url)) {
            Files.copy(body, target, StandardCopyOption.REPLACE_EXISTING);
        }
    }

    private InputStream open(String method, String url) throws IOException {
        var connection = (HttpURLConnection)
                new URL((tls.isPresent() ? "https://" : "http://") + url).openConnection(Proxy.NO_PROXY);
        tls.ifPresent(context -> ((HttpsURLConnection) connection)
                .setSSLSocketFactory(FACTORIES.computeIfAbsent(context, SSLContext::getSocketFactory)));
        connection.setRequestMethod(method);
        connection.setInstanceFollowRedirects(false);
        connection.setConnectTimeout((int) timeout.toMillis());
        connection.setReadTimeout((int) timeout.toMillis());
        headers.forEach(connection::setRequestProperty);
        if (connection.getResponseCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
            try (var reason = connection.getErrorStream()) {
                throw new Unavailable(
                        reason == null ? url + " is unavailable" : new String(reason.readAllBytes(), UTF_8).strip());
            }
        }
        return connection.getInputStream();
    }
}
