package hypercube.gateway;

import hypercube.spark.codegen.EvaluationError;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.AnalysisException;

/**
 * Tells whether a write has failed for want of room. The JDK drops the error number and keeps only the system's words for
 * it, so this is the one failure that is known by its text.
 */
public final class FullDisk {
    private static final String IN_ENGLISH = "No space left on device";
    private static final String IN_THIS_LOCALE = systemsWords();

    private FullDisk() {}

    /**
     * An error that may quote a query or its data is never believed, since an analyst could have put the words there. Nor is
     * one that only wraps another, as a parser's does, unless it is an error of input or output.
     */
    public static boolean hasCaused(Throwable failure) {
        List<Throwable> causes = ExceptionUtils.getThrowableList(failure);
        return causes.stream().noneMatch(cause -> cause instanceof AnalysisException || EvaluationError.is(cause))
                && causes.stream()
                        .filter(cause -> cause instanceof IOException || cause.getCause() == null)
                        .map(cause -> String.valueOf(cause.getMessage()))
                        .anyMatch(message -> message.contains(IN_ENGLISH) || message.contains(IN_THIS_LOCALE));
    }

    /** Every write to this device fails as one to a full disk does. */
    private static String systemsWords() {
        var alwaysFull = Path.of("/dev/full");
        if (Files.isWritable(alwaysFull)) {
            try (var out = new FileOutputStream(alwaysFull.toFile())) {
                out.write(0);
            } catch (IOException full) {
                return full.getMessage();
            }
        }
        return IN_ENGLISH;
    }
}
