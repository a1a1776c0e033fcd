package hypercube.gateway.sql;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import hypercube.gateway.client.SessionFactory;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.query.TrackedQuery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.classic.SparkSession;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class SavedLoadTest {
    /** The last step of a load is its line in the audit log, so a fact that cannot be written there fails that step. */
    private static final class UnwritableAtTheEnd extends JsonSerializable.Base {
        private final TrackedQuery load;
        private volatile boolean struck;

        UnwritableAtTheEnd(TrackedQuery load) {
            this.load = load;
        }

        @Override
        public void serialize(JsonGenerator json, SerializerProvider provider) throws IOException {
            if (!load.live()) {
                struck = true;
                throw new StackOverflowError();
            }
            json.writeNull();
        }

        @Override
        public void serializeWithType(JsonGenerator json, SerializerProvider provider, TypeSerializer type)
                throws IOException {
            serialize(json, provider);
        }
    }

    @Test
    void theVersionIsAnsweredEvenIfTidyingUpFails(@TempDir Path home) throws Exception {
        var path = Map.of(
                "path", Files.writeString(home.resolve("t.csv"), "x\n1\n").toString());
        try (var session = (SparkSession) SessionFactory.embedded(home)) {
            var gateway = ServerContext.current();
            gateway.scheduler().pause();
            var answer = CompletableFuture.supplyAsync(
                    () -> SessionFactory.call(session, "CALL load(map('t', array(:path)), id => 'held')", path));
            var load = gateway.queries()
                    .await(gateway.caller(session).name(), "held", Duration.ofMinutes(2))
                    .orElseThrow();
            var fact = new UnwritableAtTheEnd(load);
            load.note("out", fact);
            gateway.scheduler().resume();

            assertEquals(1, answer.join().get(0).getLong(0));
            assertTrue(fact.struck, "Nothing failed.");
        }
    }
}
