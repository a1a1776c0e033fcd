package hypercube.gateway;

import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.security.cert.CertificateException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkThrowable;
import org.apache.spark.sql.AnalysisException;

/**
 * What went wrong, as one code and one message, whether it was thrown here, on an executor or behind a gateway.
 *
 * <p>A message may quote a query or its data, so nothing is ever searched for in one. A failure is known by its class, by
 * Spark's condition, or by the start of its {@linkplain #headline headline}, which only its thrower can choose.
 */
public record CodedFailure(ErrorCode code, String message) {
    private static final int MAX_CAUSES = 20;

    /** What Spark puts before a failure that it passes on as text, from a task to a driver or from there to a client. */
    private static final Pattern RELAY = Pattern.compile("^(org\\.apache\\.spark\\.Spark(SQL)?Exception: "
            + "|Job aborted due to stage failure: |rollback failed due to: |Exiting due to error from cluster scheduler: "
            + "|Task \\d+ in stage \\S+ failed \\d+ times, most recent failure: "
            + "|Lost task \\S+ in stage \\S+ \\(TID \\d+\\) \\(\\S+ executor \\S+\\): )+");

    private static final String GRPC_STATUS = "\\S+\\.StatusRuntimeException: ";

    /** One of our exceptions, a gateway's refusal of a request, or the reason for which a gateway has cancelled a job. */
    private static final Pattern CODED = Pattern.compile("(?:hypercube\\.(?:store\\.error|core\\.report)\\.\\w+: |"
            + GRPC_STATUS + "(?!UNKNOWN|INTERNAL)[A-Z_]+: "
            + "|\\[SPARK_JOB_CANCELLED] Job \\d+ cancelled )"
            + Stream.of(ErrorCode.values()).map(Enum::name).collect(Collectors.joining("|", "\\[(", ")] (.*)")));

    private static final Pattern STORAGE = Pattern.compile(
            "\\S+\\.(BlockMissing|SafeMode|Standby|NotReplicatedYet|Retriable)Exception\\b"
                    + "|\\S+IOException\\)?: (Could not obtain block|File /.* could only be .* minReplication nodes"
                    + "|All datanodes .* are bad|Failed to replace a bad datanode"
                    + "|DestHost:destPort .* Failed on local exception: \\S+ (Broken pipe|Connection reset))"
                    + "|java\\.io\\.EOFException: End of File Exception between local host"
                    + "|(java|org\\.apache\\.hadoop)\\.(io|net)\\.\\w+: (Call From|No Route to Host from) +\\S+ to \\S+ failed on");
    private static final Pattern BAD_SETTING =
            Pattern.compile("\\S+IllegalArgumentException: (spark\\.hypercube\\.\\w+ must be |\\[INVALID_CONF_VALUE)");
    private static final Pattern LOST_GATEWAY =
            Pattern.compile(GRPC_STATUS + "(UNAVAILABLE|DEADLINE_EXCEEDED|UNKNOWN|INTERNAL|CANCELLED)\\b"
                    + "|\\[RETRIES_EXCEEDED]|\\[INVALID_HANDLE\\.");
    private static final Pattern FULL_HEAP = Pattern.compile("java\\.lang\\.OutOfMemoryError\\b");
    private static final Pattern CANCELLED = Pattern.compile("\\[(OPERATION_CANCELED|SPARK_JOB_CANCELLED)]");
    private static final Pattern LOST_WORKERS = Pattern.compile("ExecutorLostFailure|\\S*FetchFailed"
            + "|\\w+Stage \\d+ \\(.*\\) has failed the maximum allowable number|Master removed our application"
            + "|(\\S+KryoException: )?\\S+\\.DamagedBytesException: |hypercube\\.core\\.tile\\.CorruptBlockException: "
            + "|java\\.io\\.UncheckedIOException: Cannot read \\S+, which holds a cell "
            + "|A shuffle map stage with indeterminate output was failed");

    /** Java tells ENOSPC from other failures to write only by the system's own words, with which the message ends. */
    private static final Pattern FULL_DISK = Pattern.compile(
            "\\S+(I[Oo]Exception\\)?|FileSystemException|SparkOutOfMemoryError): (.*: )?No space left on device\\.?( SQLSTATE: \\w+)?$"
                    + "|java\\.io\\.FileNotFoundException: /.* \\(No space left on device\\)$",
            Pattern.MULTILINE);

    /** Nothing but stopping interrupts the thread that creates and serialises tasks. */
    private static final Pattern STOPPED_SPARK = Pattern.compile("java\\.lang\\.IllegalStateException: "
            + "(Cannot call methods on a stopped SparkContext|SparkContext has been shutdown|Spark was stopped)"
            + "|(Job \\d+|Stage) cancelled because SparkContext was shut down"
            + "|Task (creation|serialization) failed: \\S*Interrupt");

    public static CodedFailure of(Throwable thrown) {
        List<Throwable> causes = causesOf(thrown);
        return CodedException.in(thrown)
                .flatMap(CodedFailure::statedBy)
                .or(() -> causes.stream()
                        .flatMap(cause -> statedBy(cause).stream())
                        .findFirst())
                .or(() -> causes.stream()
                        .filter(CertificateException.class::isInstance)
                        .findFirst()
                        .map(CodedFailure::untrusted))
                .or(() -> causes.stream()
                        .flatMap(cause -> recognise(cause).stream())
                        .findFirst())
                .orElseGet(() ->
                        isFullDisk(thrown) ? fullDisk(thrown) : new CodedFailure(ErrorCode.FAILED, firstLine(thrown)));
    }

    /** The code that our own code gave to this very failure, here or at a gateway. Its causes do not count. */
    public static Optional<CodedFailure> statedBy(Throwable thrown) {
        if (thrown instanceof CodedException coded) {
            return found(coded.code(), coded.reason());
        }
        Matcher coded = CODED.matcher(headline(thrown));
        return coded.lookingAt() ? found(ErrorCode.valueOf(coded.group(1)), coded.group(2)) : Optional.empty();
    }

    /** Whether a write has found no room, as opposed to a query that was refused because it would find none. */
    public static boolean isFullDisk(Throwable thrown) {
        return causesOf(thrown).stream()
                .flatMap(cause -> Stream.concat(Stream.of(cause), Stream.of(cause.getSuppressed())))
                .anyMatch(cause -> begins(cause, FULL_DISK));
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
        if (cause instanceof AnalysisException analysis) {
            return found(ErrorCode.BAD_SQL, gist(analysis.getMessage()));
        }
        if (begins(cause, LOST_GATEWAY)) {
            return found(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway does not answer: " + firstLine(cause));
        }
        if (begins(cause, STOPPED_SPARK)) {
            return Optional.of(ofStoppingGateway(cause));
        }
        if (begins(cause, BAD_SETTING)) {
            return found(ErrorCode.BAD_OPTION, firstLine(cause));
        }
        if (cause instanceof InterruptedException || begins(cause, CANCELLED)) {
            return found(ErrorCode.CANCELLED, "The query was cancelled.");
        }
        if (begins(cause, FULL_DISK)) {
            return Optional.of(fullDisk(cause));
        }
        if (begins(cause, FULL_HEAP)) {
            return found(ErrorCode.OUT_OF_MEMORY, "The query needs more memory than there is: " + firstLine(cause));
        }
        if (begins(cause, STORAGE)) {
            return found(ErrorCode.STORAGE_UNAVAILABLE, "Too few storage nodes answer: " + firstLine(cause));
        }
        if (begins(cause, LOST_WORKERS)) {
            return found(ErrorCode.WORKERS_LOST, "Workers kept failing under the query: " + firstLine(cause));
        }
        if (cause instanceof SparkThrowable spark && isDataError(spark)) {
            return found(ErrorCode.BAD_SQL, gist(cause.getMessage()));
        }
        return Optional.empty();
    }

    private static List<Throwable> causesOf(Throwable thrown) {
        return Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MAX_CAUSES)
                .toList();
    }

    private static boolean begins(Throwable failure, Pattern words) {
        return words.matcher(headline(failure)).lookingAt();
    }

    /** A failure as it was first described: its class's name and its message, or else Spark's own words. */
    private static String headline(Throwable failure) {
        return RELAY.matcher(failure.toString()).replaceFirst("");
    }

    private static CodedFailure fullDisk(Throwable failure) {
        return new CodedFailure(ErrorCode.DISK_FULL, "A disk is full: " + firstLine(failure));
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
