package hypercube.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintStream;
import java.util.LinkedHashMap;
import java.util.Map;

/** Where a command speaks. Its result goes to standard output, once; all else goes to standard error. */
final class Console {
    enum Style {
        TEXT,
        JSON
    }

    private final Style style;
    private final PrintStream out = System.out;

    private Console(Style style) {
        this.style = style;
    }

    static Console of(Style style) {
        return new Console(style);
    }

    /** Gives the command's result: {@code fields} with --json, and otherwise {@code text}. */
    void result(Map<String, ?> fields, String text) {
        out.println(style == Style.JSON ? new ObjectMapper().valueToTree(fields) : text.stripTrailing());
    }

    /** Tells the user something on the way. */
    void note(String text) {
        System.err.println(text.stripTrailing());
    }

    /** Reports the failure, and returns its exit code. */
    int fail(Failure failure) {
        note("hypercube: " + failure.getMessage());
        if (style == Style.JSON) {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("status", "failed");
            fields.put("error", Map.of("code", failure.code(), "message", failure.getMessage()));
            result(fields, "");
        }
        return failure.kind().exitCode();
    }
}
