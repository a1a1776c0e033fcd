package hypercube.gateway;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import org.sparkproject.connect.grpc.Metadata;

/** A call to a gateway has failed. Spark's client passes this on as the cause of an exception of its own. */
public final class RemoteFailure extends CodedException {
    /** A client that sends this header gets each failure's code in a trailer of the same name, and its reason as the status. */
    public static final Metadata.Key<String> CODE =
            Metadata.Key.of("hypercube-error-code", Metadata.ASCII_STRING_MARSHALLER);

    /** This trailer is there if the gateway's own code has thrown the failure, and the code was not inferred from another's. */
    public static final Metadata.Key<String> STATED =
            Metadata.Key.of("hypercube-error-stated", Metadata.ASCII_STRING_MARSHALLER);

    private static final long serialVersionUID = 1;

    private final boolean stated;

    public RemoteFailure(ErrorCode code, String reason, boolean stated, Throwable cause) {
        super(code, reason, cause);
        this.stated = stated;
    }

    boolean isStated() {
        return stated;
    }
}
