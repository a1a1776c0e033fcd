package hypercube.store.input;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.FileNotFoundException;
import java.io.InterruptedIOException;
import java.net.SocketException;
import java.net.UnknownHostException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.util.List;
import java.util.Optional;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.hadoop.hdfs.BlockMissingException;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.security.AccessControlException;
import org.apache.spark.SparkThrowable;

/** Tells a file that is bad from one that is only out of reach for now. */
public final class ReadErrorClassifier {
    private static final List<Class<? extends Exception>> PASSING = List.of(
            SocketException.class,
            InterruptedIOException.class,
            UnknownHostException.class,
            BlockMissingException.class,
            RemoteException.class);

    private ReadErrorClassifier() {}

    /** The reason why a job failed, if it was that a task could not read a file, or refused one of its values. */
    public static Optional<CodedException> in(Exception job) {
        for (Throwable cause : ExceptionUtils.getThrowableList(job)) {
            if (cause instanceof SparkThrowable spark
                    && String.valueOf(spark.getCondition()).startsWith("FAILED_READ_FILE")) {
                return Optional.of(file(spark.getMessageParameters().get("path"), cause));
            }
            // A load evaluates no expression of a user's, so this is one of its own checks of a value.
            if (cause instanceof SparkThrowable spark && "USER_RAISED_EXCEPTION".equals(spark.getCondition())) {
                String why = spark.getMessageParameters().get("errorMessage");
                return Optional.of(new CodedException(ErrorCode.UNSUPPORTED_INPUT, why, cause));
            }
        }
        return Optional.empty();
    }

    static CodedException changed(Object path) {
        return new CodedException(
                ErrorCode.CORRUPT_FILE, path + " changed while it was being read. Load it again when it is complete.");
    }

    static CodedException tooLarge(Object path) {
        return new CodedException(
                ErrorCode.OUT_OF_MEMORY,
                "Reading %s needs more memory than there is. A size in it may be damaged, or its row groups too large."
                        .formatted(path));
    }

    public static CodedException file(Object path, Throwable failure) {
        ErrorCode code = ErrorCode.CORRUPT_FILE;
        if (ExceptionUtils.hasCause(failure, FileNotFoundException.class)
                || ExceptionUtils.hasCause(failure, AccessDeniedException.class)
                || ExceptionUtils.hasCause(failure, AccessControlException.class)) {
            code = ErrorCode.FILE_NOT_FOUND;
        } else if (PASSING.stream().anyMatch(type -> ExceptionUtils.indexOfType(failure, type) >= 0)) {
            code = ErrorCode.STORAGE_UNAVAILABLE;
        }
        Throwable root = ExceptionUtils.getRootCause(failure);
        String why =
                root.getMessage() == null || root instanceof FileSystemException ? root.toString() : root.getMessage();
        return new CodedException(
                code,
                "Cannot read %s: %s".formatted(path, why.lines().findFirst().orElse("")),
                failure);
    }
}
