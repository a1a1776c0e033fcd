package hypercube.gateway.http;

import java.nio.file.Path;

/** What a {@link SmallHttpServer} sends back for one request. */
public sealed interface HttpAnswer {
    /** A body that is held in memory. */
    record Text(int status, String contentType, String body) implements HttpAnswer {}

    /** A file of any size that does not change while it is sent. */
    record Download(Path file) implements HttpAnswer {}

    static HttpAnswer empty(int status) {
        return new Text(status, "text/plain", "");
    }
}
