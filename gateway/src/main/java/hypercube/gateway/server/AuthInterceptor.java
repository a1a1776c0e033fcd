package hypercube.gateway.server;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.RemoteFailure;
import hypercube.gateway.access.RequestGuard;
import hypercube.gateway.access.RequestToken;
import hypercube.gateway.access.User;
import hypercube.gateway.internals.ConnectService;
import hypercube.gateway.internals.ConnectSession;
import hypercube.gateway.query.EarlierRun;
import hypercube.gateway.query.RequestPlanningLimit;
import hypercube.gateway.query.ServerContext;
import hypercube.gateway.sql.PlanningGuard;
import hypercube.gateway.sql.PositionalParameters;
import hypercube.gateway.sql.RequestKeys;
import hypercube.gateway.sql.SkippedDays;
import hypercube.store.catalog.VersionScope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.spark.SparkContext;
import org.apache.spark.connect.proto.AnalyzePlanRequest;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.connect.proto.ReattachExecuteRequest;
import org.apache.spark.connect.proto.ReleaseSessionRequest;
import org.apache.spark.connect.proto.UserContext;
import org.apache.spark.sql.classic.SparkSession;
import org.sparkproject.connect.grpc.Context;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Grpc;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.protobuf.Message;

/**
 * Authenticates and checks every request before Spark sees it.
 *
 * <p>Spark keeps sessions, results and interrupts apart by a user's name that the client is free to choose. This
 * interceptor puts the token's owner in its place, so that one user cannot reach another's, even knowing its id.
 */
record AuthInterceptor(
        ServerContext serverContext, SparkContext spark, DepartureWatcher departures, DesertedSessions deserted)
        implements ServerInterceptor {
    private static final Metadata.Key<String> AUTHORIZATION =
            Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

    /** Wrong tokens logged in a second, at most, so that a stranger cannot fill the disk. */
    private static final RateLimiter BAD_TOKENS_LOGGED_PER_SECOND = RateLimiter.create(10);

    /** Held from counting an analyst's sessions until the new one is among them. */
    private static final Object OPENING = new Object();

    /** The sessions that earlier holders of a name had left open when a token first opened one. They are not counted. */
    private record LeftSessions(RequestToken successor, Set<String> ids) {}

    /** Guarded by {@link #OPENING}. */
    private static final Map<String, LeftSessions> LEFT_BY_NAME = new HashMap<>();

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        Optional<ServerCall.Listener<Q>> ofStranger = refuseUnlessKnown(call, headers);
        if (ofStranger.isPresent()) {
            return ofStranger.get();
        }
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            private boolean refused;
            private Message accepted;

            @Override
            @SuppressWarnings("unchecked")
            public void onMessage(Q request) {
                refused = refused
                        || !passes(call, headers, user -> {
                            accepted = letIn((Message) request, user, headers);
                            if (accepted instanceof ExecutePlanRequest execution) {
                                abandonIfCancelled(call, execution);
                            } else if (accepted instanceof ReattachExecuteRequest reattach) {
                                departures.watch(call, sessionOf(reattach), reattach.getOperationId());
                            }
                            super.onMessage((Q) accepted);
                        });
            }

            /** This is where Spark begins to handle the request. Its session may have been released since it came. */
            @Override
            public void onHalfClose() {
                try {
                    handle();
                } finally {
                    if (accepted instanceof AnalyzePlanRequest) {
                        serverContext.planning().leave(Thread.currentThread());
                    }
                }
            }

            private void open(Optional<User> user) {
                openSessionOf(accepted, user, tokenIn(headers));
                if (accepted != null) {
                    deserted.noteCall(call, sessionOf(accepted));
                }
                if (accepted != null && headers.containsKey(ConnectService.FORWARDED_TO)) {
                    noteForwarding(sessionOf(accepted));
                }
                if (accepted instanceof AnalyzePlanRequest) {
                    user.ifPresent(serverContext.planning()::await);
                }
            }

            private void handle() {
                if (!refused && passes(call, headers, this::open)) {
                    boolean onlyAnalyses = accepted instanceof AnalyzePlanRequest;
                    String caller = accepted == null ? "" : sessionOf(accepted).user();
                    Runnable handler = super::onHalfClose;
                    try (var scope = EarlierRun.namedBy(accepted, serverContext)
                                    .flatMap(earlier -> earlier.readItsVersion(spark))
                                    .orElseGet(() -> VersionScope.open(spark));
                            var limit = RequestPlanningLimit.watch(
                                    caller, Context.current()::isCancelled, why -> refuse(call, why))) {
                        RequestToken.during(
                                tokenIn(headers),
                                () -> PlainQueryInterceptor.during(
                                        onlyAnalyses ? () -> PlanningGuard.during(handler) : handler));
                    }
                }
            }
        };
    }

    /** Empty if the call's token is good, and otherwise the listener that refuses it. A wrong token's request is not read. */
    <Q, A> Optional<ServerCall.Listener<Q>> refuseUnlessKnown(ServerCall<Q, A> call, Metadata headers) {
        return refusalOf(call, headers, user -> {}).map(why -> {
            if (why.code() != ErrorCode.BAD_CREDENTIALS) {
                return refuseOnceRead(call, why);
            }
            refuse(call, why);
            return new ServerCall.Listener<Q>() {};
        });
    }

    /**
     * Takes one step of a call as the token's owner, or else refuses the call. The token is checked at every step, since
     * a client can hold a call open for as long as it likes, and the token may be replaced meanwhile.
     */
    private boolean passes(ServerCall<?, ?> call, Metadata headers, Consumer<Optional<User>> step) {
        Optional<CodedException> refusal = refusalOf(call, headers, step);
        refusal.ifPresent(why -> refuse(call, why));
        return refusal.isEmpty();
    }

    private Optional<CodedException> refusalOf(ServerCall<?, ?> call, Metadata headers, Consumer<Optional<User>> step) {
        Optional<User> user = Optional.empty();
        try {
            user = serverContext.users().map(users -> users.authenticate(tokenIn(headers)));
            step.accept(user);
            return Optional.empty();
        } catch (CodedException refusal) {
            if (user.isPresent() || BAD_TOKENS_LOGGED_PER_SECOND.tryAcquire()) {
                audit(call, user.map(User::name).orElse(addressOf(call)), refusal);
            }
            return Optional.of(refusal);
        }
    }

    private static String tokenIn(Metadata headers) {
        return Objects.requireNonNullElse(headers.get(AUTHORIZATION), "").replaceFirst("^Bearer ", "");
    }

    private Message letIn(Message request, Optional<User> user, Metadata headers) {
        var contextField = request.getDescriptorForType().findFieldByName("user_context");
        String name = user.map(User::name).orElse(sessionOf(request).user());
        Message own = request.toBuilder()
                .setField(contextField, UserContext.newBuilder().setUserId(name).build())
                .build();
        serverContext.audit().received(user.orElse(User.operator(name)), own);
        user.filter(known -> !known.mayDoAnything())
                .ifPresent(analyst -> new RequestGuard(analyst, serverContext.pathGuard()).check(own));
        PositionalParameters.checkRequest(own);
        SkippedDays.checkRequest(own);
        if (own instanceof AnalyzePlanRequest) {
            PlanningGuard.checkAnalysisRequest(own);
        }
        if (own instanceof AnalyzePlanRequest || own instanceof ExecutePlanRequest) {
            serverContext.contact().failIfCutOff();
        }
        if (own instanceof ReattachExecuteRequest reattach) {
            refuseIfInDoubt(sessionOf(own), reattach);
        }
        openSessionOf(own, user, tokenIn(headers));
        return own instanceof ExecutePlanRequest execution
                ? RequestKeys.withOperationId(execution, headers.containsKey(RemoteFailure.CODE))
                : own;
    }

    /**
     * A client whose connection has broken asks for its operation again. If Spark says that there is none, the client
     * sends the request a second time, although a gateway that has since died may have carried it out. That is safe
     * only in a session that has lived here all along, and has never had the operation.
     */
    private static void refuseIfInDoubt(ConnectSession session, ReattachExecuteRequest reattach) {
        if (!session.hasOperation(reattach.getOperationId())
                && (!session.isKnownAs(reattach.getClientObservedServerSideSessionId())
                        || session.hasAbandoned(reattach.getOperationId()))) {
            throw new CodedException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The connection broke, and this gateway does not know whether the request took effect. Start a new session.");
        }
    }

    /**
     * A client that cannot come back for its answer has gone for good, and its query goes with it. This is not in onCancel,
     * which waits behind the handler, and so for the query to end.
     */
    private void abandonIfCancelled(ServerCall<?, ?> call, ExecutePlanRequest execution) {
        if (RequestKeys.isReattachable(execution)) {
            departures.watch(call, sessionOf(execution), execution.getOperationId());
            return;
        }
        Context.CancellationListener listener = ended -> {
            if (ended.cancellationCause() != null) {
                sessionOf(execution).interrupt(execution.getOperationId());
            }
        };
        Context.current().addListener(listener, Runnable::run);
    }

    static ConnectSession sessionOf(Message request) {
        var type = request.getDescriptorForType();
        return new ConnectSession(
                ((UserContext) request.getField(type.findFieldByName("user_context"))).getUserId(),
                (String) request.getField(type.findFieldByName("session_id")));
    }

    /** @param request null if the client has ended a call without sending one */
    private void openSessionOf(Message request, Optional<User> user, String token) {
        if (request == null || request instanceof ReleaseSessionRequest) {
            return;
        }
        ConnectSession wanted = sessionOf(request);
        boolean analyst = user.filter(known -> !known.mayDoAnything()).isPresent();
        try {
            var session = analyst && !wanted.isOpen() ? openWithinLimit(wanted, RequestToken.of(token)) : wanted.open();
            session.sessionState().conf().setConfString(ServerContext.CALLER, wanted.user());
            if (analyst) {
                // A hint would hand a join to Spark, whose joins have no estimate and so no limit.
                session.conf().set("spark.sql.optimizer.disableHints", true);
            }
        } catch (CodedException refusal) {
            throw refusal;
        } catch (Exception closedOrMalformed) {
            // Spark is about to find the same, and says so in the words that its clients act on.
        }
    }

    private void noteForwarding(ConnectSession session) {
        if (session.isOpen()) {
            serverContext.forwardedSessions().add(session.open());
        }
    }

    private SparkSession openWithinLimit(ConnectSession wanted, RequestToken token) {
        synchronized (OPENING) {
            Set<String> ids = ConnectSession.idsOf(wanted.user());
            LeftSessions left = LEFT_BY_NAME.compute(
                    wanted.user(),
                    (name, known) -> known != null && known.successor().equals(token)
                            ? known
                            : new LeftSessions(token, new HashSet<>(ids)));
            left.ids().retainAll(ids);
            int open = ids.size() - left.ids().size();
            if (!wanted.isOpen()
                    && open >= GatewaySetting.ANALYST_SESSIONS.count(serverContext.conf())
                    && !deserted.endOldest(wanted.user(), Sets.difference(ids, left.ids()))) {
                throw new CodedException(
                        ErrorCode.LIMIT_REACHED,
                        "%s already has %d sessions. Stop one, or end its program.".formatted(wanted.user(), open));
            }
            return wanted.open();
        }
    }

    private void audit(ServerCall<?, ?> call, String who, CodedException why) {
        serverContext.audit().refused(who, call.getMethodDescriptor().getBareMethodName(), why);
    }

    private static String addressOf(ServerCall<?, ?> call) {
        return String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    }

    /** The request is read first, since the {@link DoubtInterceptor} takes a change's key from it. */
    static <Q, A> ServerCall.Listener<Q> refuseOnceRead(ServerCall<Q, A> call, CodedException why) {
        call.request(1);
        return new ServerCall.Listener<>() {
            private boolean isRefused;

            @Override
            public void onMessage(Q request) {
                onHalfClose();
            }

            @Override
            public void onHalfClose() {
                if (!isRefused) {
                    isRefused = true;
                    refuse(call, why);
                }
            }
        };
    }

    static void refuse(ServerCall<?, ?> call, CodedException refusal) {
        CodedException why = DoubtInterceptor.refusalOf(call, refusal);
        // Never UNAVAILABLE, which the stock clients retry for ten minutes.
        Status status = switch (why.code()) {
            case BAD_CREDENTIALS -> Status.UNAUTHENTICATED;
            case FORBIDDEN -> Status.PERMISSION_DENIED;
            case BAD_SQL -> Status.INVALID_ARGUMENT;
            case OUTCOME_UNKNOWN -> Status.ABORTED;
            default -> Status.RESOURCE_EXHAUSTED;
        };
        call.close(status.withDescription(why.getMessage()).withCause(why), new Metadata());
    }
}
