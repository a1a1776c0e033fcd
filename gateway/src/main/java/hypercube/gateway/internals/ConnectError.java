package hypercube.gateway.internals;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.Optional;
import org.apache.spark.QueryContext;
import org.apache.spark.SparkException;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.connect.service.SessionKey;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.sparkproject.connect.google_protos.rpc.ErrorInfo;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.Status;
import org.sparkproject.connect.grpc.StatusRuntimeException;
import org.sparkproject.connect.grpc.protobuf.StatusProto;
import org.sparkproject.connect.protobuf.InvalidProtocolBufferException;
import scala.Option;
import scala.collection.immutable.Map$;
import scala.jdk.javaapi.OptionConverters;

/** Finds, on the gateway, the exception that Spark Connect has turned into a gRPC status. */
public final class ConnectError {
    private ConnectError() {}

    /** Empty if the status stands for no exception, as that of a broken connection does not. */
    public static Optional<Throwable> behind(Status status, Metadata trailers, Optional<ConnectSession> session) {
        return infoIn(status, trailers)
                .map(info -> session.flatMap(known -> keptBy(known, info)).orElseGet(() -> describedBy(info, status)))
                .or(() -> Optional.ofNullable(status.getCause()));
    }

    /** A refusal as it is sent. Without the trailers, PySpark would bury the message in gRPC's own text. */
    public static StatusRuntimeException of(Status kind, CodedException why) {
        Status status = kind.withDescription(why.getMessage()).withCause(why);
        return status.asRuntimeException(
                StatusProto.toStatusRuntimeException(StatusProto.fromStatusAndTrailers(status, null))
                        .getTrailers());
    }

    /** What Spark has said of the exception. */
    public static Optional<ErrorInfo> infoIn(Status status, Metadata trailers) {
        try {
            var details = StatusProto.fromStatusAndTrailers(status, trailers).getDetailsList();
            return details.isEmpty()
                    ? Optional.empty()
                    : Optional.of(details.get(0).unpack(ErrorInfo.class));
        } catch (InvalidProtocolBufferException otherDetails) {
            return Optional.empty();
        }
    }

    /** A session keeps its latest exceptions, for clients that ask for their causes. */
    private static Optional<Throwable> keptBy(ConnectSession session, ErrorInfo info) {
        return OptionConverters.toJava(SparkConnectService$.MODULE$
                        .sessionManager()
                        .getIsolatedSessionIfPresent(new SessionKey(session.user(), session.id())))
                .map(holder -> holder.errorIdToError().getIfPresent(info.getMetadataOrDefault("errorId", "")));
    }

    /** The status has the exception's class, its condition and its message, but not its causes. */
    private static Throwable describedBy(ErrorInfo info, Status status) {
        String message = String.valueOf(status.getDescription());
        if (isA(AnalysisException.class, info)) {
            return new CodedException(ErrorCode.BAD_SQL, message);
        }
        Optional<CodedException> ours = CodedException.parse(message).filter(any -> isA(CodedException.class, info));
        return ours.isPresent()
                ? ours.get()
                : new SparkException(
                        message,
                        null,
                        Option.apply(info.getMetadataOrDefault("errorClass", null)),
                        Map$.MODULE$.empty(),
                        new QueryContext[0]);
    }

    private static boolean isA(Class<? extends Throwable> type, ErrorInfo info) {
        return info.getMetadataOrDefault("classes", "").contains('"' + type.getName() + '"');
    }
}
