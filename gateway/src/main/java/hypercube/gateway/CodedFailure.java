package hypercube.gateway;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;
import org.sparkproject.connect.grpc.StatusRuntimeException;

/** What went wrong, as one code and one message, whether it was thrown here, on an executor or behind a gateway. */
public record CodedFailure(ErrorCode code, String message) {
    private static final int MAX_CAUSES = 20;

    private static final Pattern STORAGE = Pattern.compile("BlockMissingException|Could not obtain block"
            + "|SafeModeException|StandbyException|NotReplicatedYetException|minReplication nodes"
            + "|All datanodes .* are bad|Failed to replace a bad datanode|Call From .* failed on");
    private static final Pattern BAD_SETTING =
            Pattern.compile("IllegalArgumentException: spark\\.hypercube\\.\\w+ must be |\\[INVALID_CONF_VALUE");
    private static final Pattern LOST_GATEWAY = Pattern.compile("\\b(UNAVAILABLE|DEADLINE_EXCEEDED):"
            + "|RETRIES_EXCEEDED|INVALID_HANDLE\\.|INTERNAL: (RST_STREAM|Encountered end-of-stream|Connection closed)"
            + "|StatusRuntimeException: (UNKNOWN\\b|INTERNAL: (http2 exception|Abrupt GOAWAY))");

    /** Nothing but stopping interrupts the thread that creates and serialises tasks. */
    private static final Pattern STOPPED_SPARK = Pattern.compile("stopped SparkContext|Spark was stopped"
            + "|SparkContext (was shut down|has been shutdown)|Task (creation|serialization) failed: \\S*Interrupt");

    public static CodedFailure of(Throwable thrown) {
        List<Throwable> causes = Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                .toList();
        return CodedException.in(thrown)
                .map(coded -> new CodedFailure(coded.code(), coded.reason()))
                .or(() -> causes.stream()
                        .filter(CertificateException.class::isInstance)
                        .findFirst()
                        .map(CodedFailure::untrusted))
                .or(() -> causes.stream()
                        .flatMap(cause -> recognise(cause).stream())
                        .findFirst())
                .orElseGet(() -> new CodedFailure(ErrorCode.FAILED, firstLine(thrown)));
    }

    public static CodedFailure ofStoppingGateway(Throwable thrown) {
        return new CodedFailure(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway is stopping: " + firstLine(thrown));
    }

    public int exitCode() {
        return code.exitCode();
    }

    /** Whether the same request may succeed later, or at another gateway. */
    public boolean passing() {
        return exitCode() == 3 || code == ErrorCode.SLACK_EXHAUSTED || code == ErrorCode.WORKERS_LOST;
    }

    public CodedException exception() {
        return new CodedException(code, message);
    }

    public CodedException exception(Throwable cause) {
        return new CodedException(code, message, cause);
    }

    private static Optional<CodedFailure> recognise(Throwable cause) {
        String text = cause.toString();
        if (LOST_GATEWAY.matcher(text).find()) {
            return found(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway does not answer: " + firstLine(cause));
        }
        if (STOPPED_SPARK.matcher(text).find()) {
            return Optional.of(ofStoppingGateway(cause));
        }
        if (cause instanceof AnalysisException analysis) {
            return found(ErrorCode.BAD_SQL, gist(analysis.getMessage()));
        }
        if (BAD_SETTING.matcher(text).find()) {
            return found(ErrorCode.BAD_OPTION, firstLine(cause));
        }
        if (cause instanceof InterruptedException
                || text.matches("(?s).*\\[(OPERATION_CANCELED|SPARK_JOB_CANCELLED)].*")) {
            return found(ErrorCode.CANCELLED, "The query was cancelled.");
        }
        // Java tells ENOSPC from other failures to write only by the system's own words.
        if (text.contains("No space left on device")) {
            return found(ErrorCode.DISK_FULL, "A disk is full: " + firstLine(cause));
        }
        if (STORAGE.matcher(text).find()) {
            return found(ErrorCode.STORAGE_UNAVAILABLE, "Too few storage nodes answer: " + firstLine(cause));
        }
        if (text.matches("(?s).*(ExecutorLostFailure|FetchFailed|Master removed our application).*")) {
            return found(ErrorCode.WORKERS_LOST, "Workers kept failing under the query: " + firstLine(cause));
        }
        if (cause instanceof SparkThrowable spark && isDataError(spark)) {
            return found(ErrorCode.BAD_SQL, gist(cause.getMessage()));
        }
        if (cause instanceof StatusRuntimeException && text.contains("CANCELLED:")) {
            return found(ErrorCode.GATEWAY_UNAVAILABLE, "The connection to the gateway broke: " + firstLine(cause));
        }
        return Optional.empty();
    }

    private static CodedFailure untrusted(Throwable certificate) {
        return new CodedFailure(
                ErrorCode.BAD_CREDENTIALS,
                "The gateway's certificate is not trusted: %s. Give the cluster's own after the last gateway, as /;ca=FILE."
                        .formatted(firstLine(certificate)));
    }

    /** SQL's class 22: a division by zero, a cast that fails, and their kin. */
    private static boolean isDataError(SparkThrowable thrown) {
        return thrown.getCondition() != null
                && String.valueOf(thrown.getSqlState()).startsWith("22");
    }

    private static Optional<CodedFailure> found(ErrorCode code, String message) {
        return Optional.of(new CodedFailure(code, message));
    }

    /** Spark appends the statement, or the unresolved plan. Only the position is kept of those. */
    private static String gist(String message) {
        return message.replaceFirst("(?s)\\s*== SQL( \\(line \\d+, position \\d+\\))? ==.*", "$1")
                .split("== (SQL|DataFrame)|;\\n", 2)[0]
                .strip();
    }

    private static String firstLine(Throwable thrown) {
        return Objects.requireNonNullElse(thrown.getMessage(), "")
                .lines()
                .findFirst()
                .orElse(thrown.getClass().getName());
    }
}
