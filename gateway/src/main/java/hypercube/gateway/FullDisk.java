package hypercube.gateway;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.commons.lang3.StringUtils;
import org.apache.spark.memory.SparkOutOfMemoryError;

/** Tells whether a write has found no room. The JDK drops the error's number, and ends the message with the system's words for it. */
final class FullDisk {
    private static final String WORDS = "No space left on device";

    private FullDisk() {}

    /** Its causes do not count. */
    static boolean isReportedBy(Throwable failure) {
        String line = StringUtils.substringBefore(String.valueOf(failure.getMessage()), "\n");
        if (failure instanceof FileNotFoundException) {
            // Hadoop's ends with a path that a user may have chosen, and does not begin with it.
            return line.startsWith("/") && line.endsWith(" (" + WORDS + ")");
        }
        // Spark turns a spill that fails into this error, and keeps only the message.
        boolean isOfAWrite = failure instanceof IOException
                || failure instanceof UncheckedIOException
                || failure instanceof SparkOutOfMemoryError;
        return isOfAWrite
                && StringUtils.stripEnd(": " + StringUtils.substringBeforeLast(line, " SQLSTATE: "), ".")
                        .endsWith(": " + WORDS);
    }
}
