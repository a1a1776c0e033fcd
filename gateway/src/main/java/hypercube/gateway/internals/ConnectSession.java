package hypercube.gateway.internals;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connect.service.ExecuteKey;
import org.apache.spark.sql.connect.service.SessionKey;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.apache.spark.sql.connect.service.SparkConnectSessionManager;
import scala.Option;
import scala.jdk.javaapi.OptionConverters;

/** A client's session in Spark Connect, which may or may not be open. */
public record ConnectSession(String user, String id) {
    public static Set<String> idsOf(String user) {
        return asJava(all().listActiveSessions()).stream()
                .filter(session -> session.userId().equals(user))
                .map(session -> session.sessionId())
                .collect(Collectors.toSet());
    }

    public boolean isOpen() {
        return all().getIsolatedSessionIfPresent(key()).isDefined();
    }

    public Optional<SparkSession> ifOpen() {
        return OptionConverters.toJava(all().getIsolatedSessionIfPresent(key())).map(holder -> holder.session());
    }

    /** A client that comes back to it gets Spark's SESSION_CLOSED. */
    public void close() {
        all().closeSession(key(), false);
    }

    public boolean hasRunningOperation() {
        return SparkConnectService$.MODULE$
                .executionManager()
                .listExecuteHolders()
                .exists(holder -> holder.sessionHolder().key().equals(key())
                        && !holder.responseObserver().completed());
    }

    /** Opens it if need be. Throws if it has been closed, or if its id is malformed. */
    public SparkSession open() {
        return all().getOrCreateIsolatedSession(key(), Option.empty()).session();
    }

    /** Whether the operation is running here, or its answer waits to be fetched. */
    public boolean hasOperation(String operationId) {
        return SparkConnectService$.MODULE$
                .executionManager()
                .getExecuteHolder(new ExecuteKey(user, id, operationId))
                .isDefined();
    }

    /** Whether it is open, and is the one that gave a client this id of the server's side. */
    public boolean isKnownAs(String serverSideId) {
        return all().getIsolatedSessionIfPresent(key())
                .exists(session -> session.serverSessionId().equals(serverSideId));
    }

    /** Whether the operation was here, and has been ended because its client stayed away. */
    public boolean hasAbandoned(String operationId) {
        return SparkConnectService$.MODULE$
                .executionManager()
                .getAbandonedTombstone(new ExecuteKey(user, id, operationId))
                .isDefined();
    }

    public void interrupt(String operationId) {
        all().getIsolatedSessionIfPresent(key()).foreach(session -> session.interruptOperation(operationId));
    }

    /** Stops the operation and forgets its answers, if it is still here. */
    public void abandon(String operationId) {
        SparkConnectService$.MODULE$
                .executionManager()
                .removeExecuteHolder(new ExecuteKey(user, id, operationId), true);
    }

    private SessionKey key() {
        return new SessionKey(user, id);
    }

    private static SparkConnectSessionManager all() {
        return SparkConnectService$.MODULE$.sessionManager();
    }
}
