package hypercube.gateway.server;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.ConnectService;
import hypercube.gateway.leadership.GatewayIdentity;
import hypercube.gateway.leadership.Leadership;
import java.time.Duration;
import java.util.Optional;
import org.sparkproject.connect.grpc.ChannelCredentials;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;

/**
 * Has a standby forward its clients' calls to the active gateway, so that a client may be given any gateway's address.
 *
 * <p>A session lives at the active gateway and is lost with it. Its client then sees what it would after a restart. A call
 * that arrives while the active gateway does not answer is held until it does, or until another has taken over.
 */
final class StandbyInterceptor implements ServerInterceptor {
    private static final Duration BETWEEN_TRIES = Duration.ofMillis(200);

    private final Leadership leadership;
    private final ChannelCredentials credentials;
    private final Duration longestHold;

    /** Empty while this gateway is active itself, or knows of none that is. */
    private volatile Optional<ActiveGatewayChannel> channel = Optional.empty();

    StandbyInterceptor(Leadership leadership, ChannelCredentials credentials, Duration longestHold) {
        this.leadership = leadership;
        this.credentials = credentials;
        this.longestHold = longestHold;
        var thread = new Thread(this::followLeader, "standby-channel");
        thread.setDaemon(true);
        thread.start();
    }

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        // Two gateways may each take the other for the active one for a moment, so no call is forwarded twice.
        boolean mayForward = !headers.containsKey(ConnectService.FORWARDED_TO);
        long end = System.nanoTime() + longestHold.toNanos();
        try {
            while (end - System.nanoTime() > 0 && !Context.current().isCancelled()) {
                Optional<GatewayIdentity> leader = leadership.leader();
                if (leadership.isActive()) {
                    return next.startCall(call, headers);
                }
                Optional<ActiveGatewayChannel> answering = channel.filter(
                                any -> mayForward && !leadership.expectsLead())
                        .filter(active -> active.answers(Duration.ofNanos(end - System.nanoTime())));
                if (answering.isPresent()) {
                    return answering.get().forward(call, headers);
                }
                leadership.awaitOtherLeader(leader, BETWEEN_TRIES);
            }
            AuthInterceptor.refuse(
                    call,
                    new CodedException(
                            ErrorCode.GATEWAY_UNAVAILABLE,
                            "This gateway is a standby, and no active one has answered it for %d s. Try later."
                                    .formatted(longestHold.toSeconds())));
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            call.close(Status.UNAVAILABLE, new Metadata());
        }
        return new ServerCall.Listener<>() {};
    }

    /** Closing the old channel ends the calls that wait for a gateway that is frozen. */
    private void followLeader() {
        try {
            for (Optional<GatewayIdentity> leader = Optional.empty(); ; ) {
                if (leadership.awaitOtherLeader(leader, Duration.ofDays(1))) {
                    leader = leadership.leader();
                    channel.ifPresent(ActiveGatewayChannel::close);
                    channel = leader.filter(other -> !other.equals(leadership.self()))
                            .map(other -> new ActiveGatewayChannel(other.address(), credentials));
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
    }
}
