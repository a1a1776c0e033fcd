package hypercube.gateway.internals;

import java.util.Optional;
import org.apache.spark.SparkThrowable;
import org.sparkproject.connect.google_protos.rpc.ErrorInfo;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.grpc.protobuf.StatusProto;
import org.sparkproject.connect.protobuf.Any;
import org.sparkproject.connect.protobuf.InvalidProtocolBufferException;

/** An error that Spark Connect has turned into a gRPC status, with the condition that its {@link ErrorInfo} names. */
final class ConnectError extends RuntimeException implements SparkThrowable {
    private static final long serialVersionUID = 1;

    private final String condition;

    private ConnectError(Status status, ErrorInfo info) {
        super(status.getDescription());
        condition = info.getMetadataOrDefault("errorClass", null);
    }

    /** Empty if the status does not come from Spark. */
    static Optional<ConnectError> in(Status status, Metadata trailers) {
        try {
            for (Any detail :
                    StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList()) {
                if (detail.is(ErrorInfo.class)) {
                    return Optional.of(new ConnectError(status, detail.unpack(ErrorInfo.class)));
                }
            }
        } catch (InvalidProtocolBufferException | IllegalArgumentException garbled) {
            // Whatever has sent this is no Spark that works.
        }
        return Optional.empty();
    }

    /** The error itself if it is no status of Spark's. */
    static Throwable unwrap(Throwable sent) {
        return in(Status.fromThrowable(sent), Status.trailersFromThrowable(sent))
                .map(Throwable.class::cast)
                .orElse(sent);
    }

    /** Null if Spark's error had none. */
    @Override
    public String getCondition() {
        return condition;
    }
}
