package hypercube.gateway;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.tile.CorruptBlockException;
import hypercube.spark.layout.BrokenBuildingException;
import hypercube.store.disk.StorageOutage;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.SparkContext;
import org.apache.spark.SparkThrowable;
import org.apache.spark.shuffle.FetchFailedException;
import org.apache.spark.sql.AnalysisException;
import org.apache.spark.sql.hypercube.DamagedBytesException;

/**
 * What went wrong, as one code and one message, whether it was thrown here, on an executor or behind a gateway.
 *
 * <p>Our own exceptions bring their code. Those of Spark and Hadoop get one by their type or condition, in the driver, since a
 * message may quote a query or its data. {@link FullDisk} and {@link AbortedJob} are the two failures that have neither.
 */
public record CodedFailure(ErrorCode code, String message) {
    private static final int MAX_CAUSES = 20;
    private static final String JOB_CANCELLED = "SPARK_JOB_CANCELLED";

    /** A message may quote a value of any length, and is kept in logs and reports. */
    private static final int MOST_CHARACTERS = 8000;

    public CodedFailure {
        message = StringUtils.abbreviateMiddle(message, " ... ", MOST_CHARACTERS);
    }

    public static CodedFailure of(Throwable thrown) {
        List<Throwable> causes = causesOf(thrown);
        return CodedException.in(thrown)
                .flatMap(CodedFailure::statedBy)
                .or(() -> causes.stream()
                        .flatMap(cause -> statedBy(cause).stream())
                        .findFirst())
                .or(() -> causes.stream()
                        .flatMap(cause -> recognise(cause).stream())
                        .findFirst())
                .orElseGet(() -> isFullDisk(thrown)
                        ? fullDisk(thrown)
                        : new CodedFailure(ErrorCode.FAILED, firstLine(unwrapped(causes))));
    }

    /** For work that ran on this Spark. One that is stopping breaks work in any of many ways. */
    public static CodedFailure of(Throwable thrown, SparkContext spark) {
        boolean isCoded =
                causesOf(thrown).stream().anyMatch(cause -> statedBy(cause).isPresent());
        return spark.isStopped() && !isCoded && !isFullHeap(ExceptionUtils.getRootCause(thrown))
                ? ofStoppingGateway(thrown)
                : of(thrown);
    }

    /** The code that our own code gave to this very failure, here or at a gateway. Its causes do not count. */
    public static Optional<CodedFailure> statedBy(Throwable thrown) {
        if (thrown instanceof CodedException coded) {
            return found(coded.code(), coded.reason());
        }
        if (thrown.getCause() instanceof RemoteFailure remote && remote.isStated()) {
            return statedBy(remote);
        }
        // Spark takes the reason for a cancellation only as text, so we give it the message of a coded exception.
        return hasCondition(thrown, JOB_CANCELLED)
                ? CodedException.parse(parameter(thrown, "reason")).flatMap(CodedFailure::statedBy)
                : Optional.empty();
    }

    /** Whether a write has found no room, as opposed to a query that was refused because it would find none. */
    public static boolean isFullDisk(Throwable thrown) {
        return causesOf(thrown).stream()
                .flatMap(cause -> Stream.concat(Stream.of(cause), Stream.of(cause.getSuppressed())))
                .anyMatch(FullDisk::isReportedBy);
    }

    public static CodedFailure ofStoppingGateway(Throwable thrown) {
        return new CodedFailure(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway is stopping: " + firstLine(thrown));
    }

    public int exitCode() {
        return code.exitCode();
    }

    /** Whether the same request may succeed later, or at another gateway. */
    public boolean passing() {
        return exitCode() == 3 || lostWorkers();
    }

    /** Such a run has published nothing, and is worth {@linkplain Restarts starting again}. */
    public boolean lostWorkers() {
        return code == ErrorCode.SLACK_EXHAUSTED || code == ErrorCode.WORKERS_LOST;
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
        if (hasCondition(cause, "INVALID_HANDLE")) {
            return found(ErrorCode.GATEWAY_UNAVAILABLE, "The gateway has lost the session: " + firstLine(cause));
        }
        if (hasCondition(cause, "INVALID_CONF_VALUE")) {
            return found(ErrorCode.BAD_OPTION, firstLine(cause));
        }
        if (cause instanceof InterruptedException
                || hasCondition(cause, "OPERATION_CANCELED")
                || hasCondition(cause, JOB_CANCELLED)) {
            return found(ErrorCode.CANCELLED, "The query was cancelled.");
        }
        if (FullDisk.isReportedBy(cause)) {
            return Optional.of(fullDisk(cause));
        }
        if (isFullHeap(cause)) {
            return found(ErrorCode.OUT_OF_MEMORY, "The query needs more memory than there is: " + firstLine(cause));
        }
        if (cause instanceof StackOverflowError) {
            return found(
                    ErrorCode.BAD_SQL,
                    "The query is nested too deeply (StackOverflowError). Shorten its longest chain of terms or steps, or the text that a regular expression repeats over.");
        }
        if (StorageOutage.isReportedBy(cause)) {
            return found(
                    ErrorCode.STORAGE_UNAVAILABLE, "Too few storage nodes answer, or have room: " + firstLine(cause));
        }
        if (cause instanceof FetchFailedException
                || cause instanceof DamagedBytesException
                || cause instanceof CorruptBlockException
                || cause instanceof BrokenBuildingException
                || AbortedJob.hasLostItsWorkers(cause)) {
            return found(ErrorCode.WORKERS_LOST, "Workers kept failing under the query: " + firstLine(cause));
        }
        // Spark's advice, to turn ANSI mode off, does not help where a result has kept its operands' places.
        if (hasCondition(cause, "NUMERIC_VALUE_OUT_OF_RANGE")
                && parameter(cause, "precision").equals("38")) {
            return found(
                    ErrorCode.BAD_SQL,
                    gist(cause.getMessage())
                            .replaceFirst(
                                    "If necessary set .* instead[.]",
                                    "If that is the type of a result, round its operand with the most places."));
        }
        if (hasCondition(cause, "CANNOT_MERGE_INCOMPATIBLE_DATA_TYPE")
                && parameter(cause, "left").contains("DECIMAL")) {
            return found(
                    ErrorCode.BAD_SQL,
                    firstLine(cause) + " In a recursive WITH, cast the step to the type of the first part.");
        }
        if (isFailedDecorrelation(cause)) {
            return found(
                    ErrorCode.BAD_SQL,
                    "A correlated subquery cannot be turned into a join. Write it as a join, or as one subquery for each branch of its union.");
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

    /** Any of its subconditions counts too. */
    private static boolean hasCondition(Throwable failure, String condition) {
        return failure instanceof SparkThrowable spark && (spark.getCondition() + ".").startsWith(condition + ".");
    }

    private static String parameter(Throwable ofSpark, String name) {
        return ((SparkThrowable) ofSpark).getMessageParameters().getOrDefault(name, "");
    }

    /** Spark's analyser accepts a few subqueries on which its rewriting then fails, in several ways that have no condition. */
    private static boolean isFailedDecorrelation(Throwable failure) {
        return !(failure instanceof VirtualMachineError)
                && Stream.of(failure.getStackTrace())
                        .anyMatch(frame -> frame.getClassName().endsWith(".DecorrelateInnerQuery$"));
    }

    /** Spark's refusal of managed memory is of a subclass. */
    private static boolean isFullHeap(Throwable failure) {
        return failure.getClass() == OutOfMemoryError.class;
    }

    /** The first failure that does more than hand another from one thread to the next. */
    private static Throwable unwrapped(List<Throwable> causes) {
        return causes.stream()
                .filter(cause -> cause.getCause() == null || !onlyHandsOn(cause))
                .findFirst()
                .orElse(causes.get(0));
    }

    private static boolean onlyHandsOn(Throwable failure) {
        return failure instanceof ExecutionException
                || failure instanceof CompletionException
                || Stream.of(failure.getStackTrace())
                        .limit(1)
                        .anyMatch(frame -> frame.getMethodName().equals("awaitResult"));
    }

    private static CodedFailure fullDisk(Throwable failure) {
        return new CodedFailure(ErrorCode.DISK_FULL, "A disk is full: " + firstLine(failure));
    }

    /** SQL's classes 22 and 23: a division by zero, a cast that fails, a MERGE that matches a row twice, and their kin. */
    private static boolean isDataError(SparkThrowable thrown) {
        return thrown.getCondition() != null
                && String.valueOf(thrown.getSqlState()).matches("2[23].*");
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
