package hypercube.gateway;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.store.disk.StorageOutage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkException;
import org.apache.spark.SparkThrowable;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.AnalysisException;

/**
 * What went wrong, as one code and one message, whether it was thrown here, on an executor or behind a gateway.
 *
 * <p>Our own errors bring their code. Those of Spark and Hadoop get one by their type, error condition or SQLSTATE.
 */
public record CodedFailure(ErrorCode code, String message) {
    public static CodedFailure of(Throwable thrown) {
        return CodedException.in(thrown)
                .map(coded -> new CodedFailure(coded.code(), coded.reason()))
                .orElseGet(() -> ofForeign(thrown));
    }

    /**
     * For work that ran on this Spark. One that is stopping breaks work in any of many ways, and all of that may be sent to
     * another gateway, but for a load that may have been published.
     *
     * <p>A code that is found only in an error's text may be quoted from a query or its data. It is believed only if it fails
     * that query alone, since the others can stop a whole night.
     */
    public static CodedFailure of(Throwable thrown, SparkContext spark) {
        CodedFailure claimed = of(thrown);
        boolean isBelieved = ExceptionUtils.indexOfType(thrown, CodedException.class) >= 0
                || claimed.exitCode() == ErrorCode.FAILED.exitCode();
        CodedFailure seen = isBelieved ? claimed : ofForeign(thrown);
        return spark.isStopped() && seen.code != ErrorCode.OUTCOME_UNKNOWN
                ? new CodedFailure(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway is stopping: " + firstLine(thrown))
                : seen;
    }

    public int exitCode() {
        return code.exitCode();
    }

    public boolean passing() {
        return code.isPassing();
    }

    public CodedException exception() {
        return new CodedException(code, message);
    }

    public CodedException exception(Throwable cause) {
        return new CodedException(code, message, cause);
    }

    private static CodedFailure ofForeign(Throwable thrown) {
        List<Throwable> causes = ExceptionUtils.getThrowableList(thrown);
        Throwable root = causes.get(causes.size() - 1);
        if (FullDisk.hasCaused(thrown)) {
            return new CodedFailure(ErrorCode.DISK_FULL, "A disk is full: " + firstLine(root));
        }
        return causes.stream()
                .flatMap(cause -> recognise(cause).stream())
                .findFirst()
                .orElseGet(() -> StorageOutage.hasCaused(thrown)
                        ? new CodedFailure(
                                ErrorCode.STORAGE_UNAVAILABLE, "Too few storage nodes answer: " + firstLine(root))
                        : new CodedFailure(ErrorCode.FAILED, firstLine(thrown)));
    }

    private static Optional<CodedFailure> recognise(Throwable cause) {
        if (hasCondition(cause, "INVALID_CONF_VALUE")) {
            return found(ErrorCode.BAD_OPTION, firstLine(cause));
        } else if (cause instanceof AnalysisException || isDataError(cause)) {
            return found(ErrorCode.BAD_SQL, gist(cause.getMessage()));
        } else if (cause instanceof InterruptedException
                || hasCondition(cause, "OPERATION_CANCELED")
                || hasCondition(cause, "SPARK_JOB_CANCELLED")) {
            return found(ErrorCode.CANCELLED, "The query was cancelled.");
        } else if (cause instanceof FetchFailedException || isAbortedWithoutAnError(cause)) {
            return found(ErrorCode.WORKERS_LOST, "Workers kept failing under the query: " + firstLine(cause));
        }
        return Optional.empty();
    }

    /** Also any of its subconditions. */
    private static boolean hasCondition(Throwable cause, String condition) {
        return cause instanceof SparkThrowable spark && (spark.getCondition() + ".").startsWith(condition + ".");
    }

    /** SQL's class 22: a division by zero, a cast that fails, and their kin. */
    private static boolean isDataError(Throwable cause) {
        return cause instanceof SparkThrowable spark
                && spark.getCondition() != null
                && String.valueOf(spark.getSqlState()).startsWith("22");
    }

    /**
     * Spark gives an aborted job the error of its last task as the cause. There is none if the tasks were lost with their
     * executors or their inputs, and Spark has neither a type nor a condition for that.
     */
    private static boolean isAbortedWithoutAnError(Throwable cause) {
        return cause.getClass() == SparkException.class
                && cause.getCause() == null
                && Stream.of(cause.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("abortStage"));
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
