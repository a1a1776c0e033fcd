package hypercube.spark;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import org.apache.spark.SecurityManager;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.internal.config.package$;
import org.apache.spark.rpc.RpcEnv;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.hypercube.PeerEndpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import scala.Option;
import scala.concurrent.Future;
import scala.concurrent.Future$;

/** Two ends in one process, of a cluster that authenticates and encrypts. */
@Timeout(120)
class PeerEndpointTest {
    private static final int REFUSED = 13;

    /** Spark 4.1.3 serves them to anybody who knows their names. */
    @Test
    void aDriverServesItsFilesOnlyToAPeerThatHasLoggedIn(@TempDir Path folder) throws Exception {
        try (SparkSession spark = LocalSpark.start("local[1]", Map.of("spark.authenticate", true))) {
            SparkEnv driver = spark.sparkContext().env();
            String url = driver.rpcEnv()
                    .fileServer()
                    .addFile(Files.writeString(folder.resolve("added"), "private")
                            .toFile());
            assertEquals("private", download(url, driver.conf(), driver.securityManager()));

            SparkConf plain = new SparkConf(false);
            SecurityManager noSecret = new SecurityManager(plain, Option.empty(), package$.MODULE$.AUTH_SECRET_FILE());
            String refusal = assertThrows(Exception.class, () -> download(url, plain, noSecret))
                    .getMessage();
            assertTrue(refusal.contains("Unauthenticated"), refusal);
        }
    }

    private static String download(String url, SparkConf conf, SecurityManager security) throws IOException {
        RpcEnv peer = RpcEnv.create("peer", "127.0.0.1", 0, conf, security, true);
        try (InputStream in = Channels.newInputStream(peer.openChannel(url))) {
            return new String(in.readAllBytes(), StandardCharsets.UTF_8);
        } finally {
            peer.shutdown();
        }
    }

    @Test
    void answersAndRefusalsComeBackAndAClosedPortIsNamedWithACode() throws Exception {
        var settings = Map.<String, Object>of("spark.authenticate", true, "spark.network.crypto.enabled", true);
        try (var spark = LocalSpark.start("local[1]", settings)) {
            var asking = echo(spark.sparkContext().env());
            var asked = echo(spark.sparkContext().env());
            for (int length : new int[] {0, 1, 5 << 20}) {
                byte[] message = new byte[length];
                new Random(length).nextBytes(message);
                assertArrayEquals(
                        message, asking.ask(asked.address(), 1, true, message).get());
            }

            var refusal = failureOf(asking, asked, REFUSED);
            assertTrue(PeerEndpoint.isAnswer(refusal));
            assertTrue(refusal.getMessage().contains("No such layout"), refusal::getMessage);

            asked.close();
            var silence = (CodedException) failureOf(asking, asked, 1);
            assertFalse(PeerEndpoint.isAnswer(silence));
            assertEquals(ErrorCode.WORKERS_LOST, silence.code());
            assertTrue(
                    silence.getMessage().contains("127.0.0.1:" + asked.address().port()), silence::getMessage);
            asking.close();
        }
    }

    /** The transport closes the connections that it has accepted a moment after it has closed the port. */
    @Test
    void aClosedEndAnswersNothingOnAConnectionThatIsStillOpen() throws Exception {
        try (var spark = LocalSpark.start("local[1]", Map.of())) {
            var env = spark.sparkContext().env();
            for (int round = 0; round < 300; round++) {
                var asking = echo(env);
                var asked = echo(env);
                asking.ask(asked.address(), 1, true, new byte[0]).get();
                asked.close();
                assertFalse(PeerEndpoint.isAnswer(failureOf(asking, asked, 1)));
                asking.close();
            }
        }
    }

    private static PeerEndpoint echo(SparkEnv env) {
        return new PeerEndpoint(env, (layout, isRequest, message) -> answer((int) layout, message));
    }

    private static Future<byte[]> answer(int layout, byte[] message) {
        return layout == REFUSED
                ? Future$.MODULE$.failed(new IllegalStateException("No such layout"))
                : Future$.MODULE$.successful(message);
    }

    private static Throwable failureOf(PeerEndpoint asking, PeerEndpoint asked, int layout) {
        var reply = asking.ask(asked.address(), layout, false, new byte[0]);
        return assertThrows(ExecutionException.class, reply::get).getCause();
    }
}
