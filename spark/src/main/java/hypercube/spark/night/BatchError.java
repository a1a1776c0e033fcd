package hypercube.spark.night;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;

/** A failure as the batch's log records it. */
public record BatchError(ErrorCode code, String message) {
    public CodedException exception() {
        return new CodedException(code, message);
    }
}
