import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import jdk.jfr.consumer.RecordedFrame;
import jdk.jfr.consumer.RecordedStackTrace;
import jdk.jfr.consumer.RecordingFile;

/**
 * Prints the time and the operator of each stack in a flight recording. The innermost frame that matches a rule names
 * the operator, so hashing, decimals and collections count for whoever called them.
 */
final class OperatorSamples {
    private static final String SPARK = "org\\.apache\\.spark\\.";
    private static final String EXECUTION = SPARK + "sql\\.execution\\.";
    private static final String GENERATED = ".*GeneratedIterator.*[.$]";

    private static final List<Rule> RULES = List.of(
            new Rule("hypercube\\.(?:\\w+\\.)*?(\\w+\\.[A-Z]\\w*)", "$1"),
            new Rule(GENERATED + "\\w*[aA]gg_|" + EXECUTION + "(aggregate\\.|UnsafeFixedWidthAgg)", "Spark aggregate"),
            new Rule(GENERATED + "(bhj|shj|smj|bnlj)_|" + EXECUTION + "joins\\.", "Spark join"),
            new Rule(EXECUTION + "window\\.", "Spark window"),
            new Rule(GENERATED + "sort_|" + SPARK + "util\\.collection\\.unsafe\\.sort\\.", "Spark sort"),
            new Rule(SPARK + "shuffle\\.|" + EXECUTION + "(exchange\\.|UnsafeRowSerializer)", "Spark shuffle"),
            new Rule("org\\.apache\\.parquet\\.|" + EXECUTION + "datasources\\.parquet\\.", "Parquet"),
            new Rule(GENERATED, "Spark pipeline"),
            new Rule("org\\.codehaus\\.|.*\\.codegen\\.Code|.*\\.doGenCode", "code generation"),
            new Rule(SPARK + "sql\\.catalyst\\.(analysis|optimizer|parser|plans|rules|trees)\\.", "Spark planning"),
            new Rule("org\\.apache\\.iceberg\\.", "Iceberg"),
            new Rule(SPARK + "(scheduler|executor|serializer|broadcast|rpc)\\.", "Spark scheduling"));

    private final Map<String, Optional<String>> operatorsByMethod = new HashMap<>();

    /** The operator may refer to groups of the pattern, which must match the start of a method's full name. */
    private record Rule(Pattern methods, String operator) {
        Rule(String start, String operator) {
            this(Pattern.compile("(?:" + start + ").*"), operator);
        }

        Optional<String> apply(String method) {
            var matcher = methods.matcher(method);
            return matcher.matches() ? Optional.of(matcher.replaceFirst(operator)) : Optional.empty();
        }
    }

    public static void main(String[] arguments) throws IOException {
        var samples = new OperatorSamples();
        try (var recording = new RecordingFile(Path.of(arguments[0]));
                var out = new PrintWriter(System.out)) {
            while (recording.hasMoreEvents()) {
                var event = recording.readEvent();
                if (event.getEventType().getName().equals("jdk.ExecutionSample") && event.getStackTrace() != null) {
                    out.println(event.getStartTime().toEpochMilli() + "\t" + samples.operatorOf(event.getStackTrace()));
                }
            }
        }
    }

    private String operatorOf(RecordedStackTrace stack) {
        return stack.getFrames().stream()
                .flatMap(frame -> operatorOf(frame).stream())
                .findFirst()
                .orElse("other");
    }

    private Optional<String> operatorOf(RecordedFrame frame) {
        var method = frame.getMethod();
        return operatorsByMethod.computeIfAbsent(
                method.getType().getName() + "." + method.getName(),
                name -> RULES.stream().flatMap(rule -> rule.apply(name).stream()).findFirst());
    }
}
