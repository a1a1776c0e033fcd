package hypercube.gateway.pulse;

import static org.apache.commons.lang3.reflect.FieldUtils.readField;
import static org.apache.commons.lang3.reflect.FieldUtils.writeField;

import hypercube.gateway.pulse.Message.Address;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.apache.spark.SparkEnv;
import org.apache.spark.network.client.TransportClient;

/** This process's connections for blocks: tiles, broadcasts, tasks' code and large results. Spark keeps them private. */
final class Lines {
    /** Spark tries once more after a second, and must not get through to a frozen machine's kernel. */
    private static final long BARRED_MILLIS = 1000;

    private Lines() {}

    /** Fails every fetch from there now. Otherwise each would wait until the connection had been idle for long. */
    static void hangUp(Address gone) {
        try {
            var factory = readField(SparkEnv.get().blockManager().blockTransferService(), "clientFactory", true);
            var pools = (Map<?, ?>) readField(factory, "connectionPool", true);
            var pool = pools.get(InetSocketAddress.createUnresolved(gone.host(), gone.port()));
            if (pool != null) {
                writeField(pool, "lastConnectionFailed", System.currentTimeMillis() + BARRED_MILLIS, true);
                Arrays.stream((TransportClient[]) readField(pool, "clients", true))
                        .filter(Objects::nonNull)
                        .forEach(client -> client.getChannel().close());
            }
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
