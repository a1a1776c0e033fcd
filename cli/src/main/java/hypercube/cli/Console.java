package hypercube.cli;

import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import java.util.LinkedHashMap;
import java.util.Map;

/** A command's output. Its result goes to standard output, once; all else goes to standard error. */
final class Console {
    enum Style {
        TEXT,
        JSON
    }

    private final Style style;
    private final ProgressLine progress = ProgressLine.onStandardError();
    private boolean resultGiven;

    Console(Style style) {
        this.style = style;
    }

    /** Gives the command's result: {@code fields} with --json, and otherwise {@code text}. */
    void result(Object fields, String text) {
        progress.clear();
        System.out.println(style == Style.JSON ? Json.write(fields) : text.stripTrailing());
        resultGiven = true;
    }

    /** Tells the user something on the way. */
    void note(String text) {
        progress.note(text);
    }

    ProgressLine progress() {
        return progress;
    }

    /** Reports the failure, and returns its exit code. A result that was given already tells of the failure itself. */
    int fail(CodedFailure failure) {
        note("hypercube: " + failure.message());
        if (style == Style.JSON && !resultGiven) {
            var fields = new LinkedHashMap<String, Object>();
            fields.put("status", "failed");
            fields.put("error", Map.of("code", failure.code(), "message", failure.message()));
            result(fields, "");
        }
        return failure.exitCode();
    }
}
