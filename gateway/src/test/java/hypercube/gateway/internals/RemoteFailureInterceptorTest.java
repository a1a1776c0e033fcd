package hypercube.gateway.internals;

import static org.junit.jupiter.api.Assertions.assertEquals;

import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.RemoteFailure;
import java.util.Optional;
import org.apache.spark.SparkException;
import org.junit.jupiter.api.Test;
import org.sparkproject.connect.grpc.Metadata;
import org.sparkproject.connect.grpc.Status;

class RemoteFailureInterceptorTest {
    /** Whatever the request was, it may have been carried out. */
    @Test
    void aConnectionThatClosesUnderARequestIsALostGatewayAndNoAnswer() {
        var thrown = thrownFor(Status.UNKNOWN.withDescription("channel closed"), new Metadata());
        assertEquals(ErrorCode.GATEWAY_UNAVAILABLE, CodedFailure.of(thrown).code());
        assertEquals(Optional.empty(), CodedFailure.statedBy(thrown));
    }

    @Test
    void theCodeComesFromTheTrailerWhateverTheMessageSays() {
        var trailers = new Metadata();
        trailers.put(RemoteFailure.CODE, "BAD_SQL");
        trailers.put(RemoteFailure.STATED, "true");
        var thrown = thrownFor(Status.INTERNAL.withDescription("[DISK_FULL] x"), trailers);
        assertEquals(Optional.of(new CodedFailure(ErrorCode.BAD_SQL, "[DISK_FULL] x")), CodedFailure.statedBy(thrown));
    }

    private static SparkException thrownFor(Status status, Metadata trailers) {
        return new SparkException(status.toString(), RemoteFailureInterceptor.failureOf(status, trailers));
    }
}
