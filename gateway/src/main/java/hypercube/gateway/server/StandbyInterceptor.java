package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.ConnectService;
import hypercube.gateway.leadership.GatewayIdentity;
import hypercube.gateway.leadership.Leadership;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.sparkproject.connect.grpc.Attributes;
import org.sparkproject.connect.grpc.ChannelCredentials;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.ServerTransportFilter;
import org.sparkproject.connect.grpc.Status;

/**
 * Has a standby forward its clients' calls to the active gateway, so that a client may be given any gateway's address.
 *
 * <p>A session lives at the active gateway and is lost with it. Its client then sees what it would after a restart. A call
 * that arrives while the active gateway does not answer is held until it does, or until another has taken over.
 *
 * <p>Each client's connection has one of its own to the active gateway, which can so tell when that client has gone.
 */
final class StandbyInterceptor extends ServerTransportFilter implements ServerInterceptor {
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);
    private static final Attributes.Key<Object> CONNECTION = Attributes.Key.create("forwarded connection");

    private record Route(Object connection, GatewayIdentity active) {}

    private final Leadership leadership;
    private final BooleanSupplier hasTakenOver;
    private final AuthInterceptor authentication;
    private final ChannelCredentials credentials;
    private final Duration longestHold;
    private final Set<Object> connections = ConcurrentHashMap.newKeySet();
    private final Map<Route, ActiveGatewayChannel> channels = new ConcurrentHashMap<>();

    StandbyInterceptor(
            Leadership leadership,
            BooleanSupplier hasTakenOver,
            AuthInterceptor authentication,
            ChannelCredentials credentials,
            Duration longestHold) {
        this.leadership = leadership;
        this.hasTakenOver = hasTakenOver;
        this.authentication = authentication;
        this.credentials = credentials;
        this.longestHold = longestHold;
        var thread = new Thread(this::followLeader, "standby-channels");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        if (servesHere()) {
            return next.startCall(call, headers);
        }
        try {
            Optional<ServerCall.Listener<Q>> refused = authentication.refuseUnlessKnown(call, headers);
            return refused.isPresent() ? refused.get() : holdUntilServed(call, headers, next);
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            call.close(Status.UNAVAILABLE, new Metadata());
        }
        return new ServerCall.Listener<>() {};
    }

    @Override
    public Attributes transportReady(Attributes transport) {
        var connection = new Object();
        connections.add(connection);
        return transport.toBuilder().set(CONNECTION, connection).build();
    }

    /** @param transport null if the connection never became ready */
    @Override
    public void transportTerminated(Attributes transport) {
        if (transport != null) {
            connections.remove(transport.get(CONNECTION));
            closeUnwantedChannels();
        }
    }

    private boolean servesHere() {
        return leadership.isActive() && hasTakenOver.getAsBoolean() && !leadership.expectsSuccessor();
    }

    private <Q, A> ServerCall.Listener<Q> holdUntilServed(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) throws InterruptedException {
        // A gateway that has been restarted has its predecessor's address, so no call is forwarded twice.
        boolean mayForward = !headers.containsKey(ConnectService.FORWARDED_TO);
        long end = System.nanoTime() + longestHold.toNanos();
        while (end - System.nanoTime() > 0 && !Context.current().isCancelled()) {
            Optional<GatewayIdentity> leader = leadership.leader();
            if (servesHere()) {
                return next.startCall(call, headers);
            }
            if (mayForward && leader.isPresent() && !leadership.isActive()) {
                ActiveGatewayChannel channel =
                        channelFor(new Route(call.getAttributes().get(CONNECTION), leader.get()));
                if (channel.answers(Duration.ofNanos(end - System.nanoTime()))) {
                    return channel.forward(call, headers);
                }
            }
            leadership.awaitOtherLeader(leader, BETWEEN_TRIES);
        }
        String reason = leadership.isActive()
                ? "This gateway has not been able to take the store over for %d s. Try later."
                : "This gateway is a standby, and no active one has answered it for %d s. Try later.";
        return AuthInterceptor.refuseOnceRead(
                call, new CodedException(ErrorCode.GATEWAY_UNAVAILABLE, reason.formatted(longestHold.toSeconds())));
    }

    private ActiveGatewayChannel channelFor(Route route) {
        ActiveGatewayChannel channel = channels.computeIfAbsent(
                route, wanted -> new ActiveGatewayChannel(wanted.active().address(), credentials));
        closeIfUnwanted(route, channel);
        return channel;
    }

    private void closeUnwantedChannels() {
        channels.forEach(this::closeIfUnwanted);
    }

    private void closeIfUnwanted(Route route, ActiveGatewayChannel channel) {
        if (!connections.contains(route.connection()) || !leadership.leader().equals(Optional.of(route.active()))) {
            channels.remove(route, channel);
            channel.close();
        }
    }

    /** Closing the old channels ends the calls that wait for a gateway that is frozen. */
    private void followLeader() {
        try {
            while (true) {
                Optional<GatewayIdentity> leader = leadership.leader();
                closeUnwantedChannels();
                leadership.awaitOtherLeader(leader, Duration.ofDays(1));
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }
}
