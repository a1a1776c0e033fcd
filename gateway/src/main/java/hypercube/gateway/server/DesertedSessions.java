package hypercube.gateway.server;

import com.google.common.collect.MapMaker;
import hypercube.gateway.internals.ConnectSession;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.spark.sql.SparkSession;
import org.sparkproject.connect.grpc.Attributes;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerTransportFilter;

/**
 * Knows the sessions whose client has lost its connection. Most programs end without releasing their session, and Spark keeps
 * it for an hour. A client may still come back, so one is ended only when its analyst needs the place.
 */
final class DesertedSessions extends ServerTransportFilter {
    private static final Attributes.Key<AtomicBoolean> IS_CONNECTED = Attributes.Key.create("is connected");

    private record LastCall(ConnectSession session, AtomicBoolean isConnected, long nanos) {}

    private final Map<SparkSession, LastCall> lastCalls =
            new MapMaker().weakKeys().makeMap();

    void noteCall(ServerCall<?, ?> call, ConnectSession session) {
        var last = new LastCall(session, call.getAttributes().get(IS_CONNECTED), System.nanoTime());
        session.ifOpen().ifPresent(open -> lastCalls.put(open, last));
    }

    /** Ends the one of these open sessions that has been silent for longest, if any has no connection and no operation. */
    boolean endOldest(String user, Set<String> ids) {
        Optional<ConnectSession> oldest = lastCalls.values().stream()
                .filter(last -> last.session().user().equals(user)
                        && ids.contains(last.session().id()))
                .filter(last -> !last.isConnected().get() && !last.session().hasRunningOperation())
                .min(Comparator.comparingLong(LastCall::nanos))
                .map(LastCall::session);
        oldest.ifPresent(ConnectSession::close);
        return oldest.isPresent();
    }

    @Override
    public Attributes transportReady(Attributes transport) {
        return transport.toBuilder().set(IS_CONNECTED, new AtomicBoolean(true)).build();
    }

    /** @param transport null if the connection never became ready */
    @Override
    public void transportTerminated(Attributes transport) {
        if (transport != null) {
            transport.get(IS_CONNECTED).set(false);
        }
    }
}
