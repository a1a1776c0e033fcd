package hypercube.gateway.server;

import hypercube.gateway.internals.ConnectSession;
import hypercube.gateway.internals.SessionArtifacts;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.AddArtifactsRequest;
import org.sparkproject.connect.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.ServerCall;
import org.sparkproject.connect.grpc.ServerCallHandler;
import org.sparkproject.connect.grpc.ServerInterceptor;

/**
 * Isolates a session before it adds an artifact. The file would otherwise be deleted with its session but stay listed for
 * every task, and so fail the queries of all sessions.
 */
record ArtifactInterceptor() implements ServerInterceptor {
    /** A client's local rows arrive under this prefix, and are in no list. */
    private static final String CACHED_ROWS = "cache/";

    @Override
    public <Q, A> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
        return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
            @Override
            public void onMessage(Q request) {
                if (request instanceof AddArtifactsRequest added && hasAFile(added)) {
                    ConnectSession session = AuthInterceptor.sessionOf(added);
                    if (session.isOpen()) {
                        SessionArtifacts.isolate(session.open());
                    }
                }
                super.onMessage(request);
            }
        };
    }

    private static boolean hasAFile(AddArtifactsRequest request) {
        Stream<String> names = request.hasBeginChunk()
                ? Stream.of(request.getBeginChunk().getName())
                : request.getBatch().getArtifactsList().stream().map(AddArtifactsRequest.SingleChunkArtifact::getName);
        return names.anyMatch(name -> !name.startsWith(CACHED_ROWS));
    }
}
