package hypercube.cluster.spec;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;

/** The operator asked for something that cannot be: a wrong cluster file, an unknown machine, a second format. */
public final class ClusterUsageException {
    private ClusterUsageException() {}

    public static CodedException of(String format, Object... values) {
        return new CodedException(ErrorCode.BAD_OPTION, format.formatted(values));
    }
}
