package hypercube.gateway.access;

import java.util.List;
import java.util.function.Consumer;
import org.sparkproject.connect.protobuf.Message;

/** Finds every message in a Spark Connect request. */
public final class RequestWalker {
    private RequestWalker() {}

    /** A message is visited before those inside it. */
    public static void forEachMessage(Message message, Consumer<Message> visitor) {
        visitor.accept(message);
        for (Object field : message.getAllFields().values()) {
            for (Object value : field instanceof List<?> values ? values : List.of(field)) {
                if (value instanceof Message inner) {
                    forEachMessage(inner, visitor);
                }
            }
        }
    }
}
