package hypercube.cli;

import hypercube.cli.terminal.ProgressLine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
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

    /** Prints on standard output, and throws if that cannot be written, as on a full disk. */
    static void print(String text) {
        System.out.print(text);
        if (System.out.checkError()) {
            throw new CodedException(ErrorCode.FAILED, "Standard output could not be written, so it is incomplete.");
        }
    }

    /** Gives the command's result: {@code fields} with --json, and otherwise {@code text}. */
    void result(Object fields, String text) {
        progress.clear();
        resultGiven = true;
        String result = style == Style.JSON ? Json.write(fields) : text;
        print(result.endsWith("\n") ? result : result + "\n");
    }

    /**
     * As {@link #result}, for a command whose work lies elsewhere, such as a load. The exit code tells of that work, so
     * it does not change if standard output cannot be written.
     */
    void receipt(Object fields, String text) {
        try {
            result(fields, text);
        } catch (CodedException unwritten) {
            note("hypercube: " + unwritten.reason() + " " + text);
        }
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
            receipt(fields, "");
        }
        return failure.exitCode();
    }
}
