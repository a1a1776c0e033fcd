package hypercube.core.error;

/** Every way in which a request can fail, with the command line's exit code for it. */
public enum ErrorCode {
    // The request failed, and nothing was published for it.
    FAILED(1),
    CANCELLED(1),
    SLACK_EXHAUSTED(1),
    WORKERS_LOST(1),
    OUT_OF_MEMORY(1),
    CORRUPT_STORE(1),
    DAEMON_CRASHED(1),
    QUERY_QUARANTINED(1),

    // Bad input: the same request would fail again.
    BAD_SQL(2),
    BAD_OPTION(2),
    BAD_CREDENTIALS(2),
    FORBIDDEN(2),
    OUTPUT_EXISTS(2),
    FILE_NOT_FOUND(2),
    CORRUPT_FILE(2),
    MALFORMED_CSV(2),
    UNSUPPORTED_INPUT(2),
    SCHEMA_MISMATCH(2),
    UNKNOWN_VERSION(2),
    VERSION_CONFLICT(2),

    // Refused for now: try later.
    TOO_FEW_WORKERS(3),
    STORAGE_UNAVAILABLE(3),
    GATEWAY_UNAVAILABLE(3),
    CLUSTER_NOT_READY(3),
    LIMIT_REACHED(3),
    DISK_FULL(3),
    TABLE_CHANGED(3),
    QUERY_SUSPECTED(3),

    /** A load may or may not have been published: repeat it with the same key. */
    OUTCOME_UNKNOWN(4);

    private final int exitCode;

    ErrorCode(int exitCode) {
        this.exitCode = exitCode;
    }

    public int exitCode() {
        return exitCode;
    }
}
