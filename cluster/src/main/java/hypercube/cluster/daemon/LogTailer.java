package hypercube.cluster.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.apache.commons.lang3.StringUtils;

/** Reads what a process has added to its log since the last reading. */
public final class LogTailer {
    private static final int MOST_BYTES = 256 << 10;
    private static final int LONGEST_CAUSE = 400;

    /** How an exception, a logger and the JVM itself begin to say that something is wrong. */
    private static final Pattern COMPLAINT =
            Pattern.compile("^(Caused by: |Exception in thread |Terminating due to |Error"
                    + "|#  (SIG|Internal Error)|[\\w.$]+(Exception|Error|Mistake)\\b|\\S+ (ERROR|FATAL) )");

    private final Path log;
    private long offset;

    private LogTailer(Path log, long offset) {
        this.log = log;
        this.offset = offset;
    }

    public static LogTailer fromStart(Path log) {
        return new LogTailer(log, 0);
    }

    public static LogTailer fromEnd(Path log) {
        return new LogTailer(log, log.toFile().length());
    }

    /** For a person: how a process that has just ended did so, with its last complaint or else its last line. */
    public String causeOfDeath(int exitCode) {
        var lines = newLines();
        var complaints = lines.stream().filter(COMPLAINT.asPredicate()).toList();
        var said = last(complaints)
                .or(() -> last(lines))
                .map(line -> ": " + StringUtils.abbreviate(line.strip(), LONGEST_CAUSE));
        return "it ended with code %d%s (see %s)".formatted(exitCode, said.orElse(""), log);
    }

    /** Only the last ones if there are very many, and none if the log cannot be read. */
    List<String> newLines() {
        try (var in = Files.newInputStream(log)) {
            long length = Files.size(log);
            long start = Math.max(length < offset ? 0 : offset, length - MOST_BYTES);
            in.skipNBytes(start);
            byte[] added = in.readNBytes(MOST_BYTES);
            offset = start + added.length;
            return new String(added, UTF_8)
                    .lines()
                    .filter(line -> !line.isBlank())
                    .toList();
        } catch (IOException unreadable) {
            return List.of();
        }
    }

    private static Optional<String> last(List<String> lines) {
        return lines.stream().reduce((earlier, later) -> later);
    }
}
