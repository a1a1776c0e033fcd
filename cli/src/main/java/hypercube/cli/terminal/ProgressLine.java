package hypercube.cli.terminal;

import java.io.PrintStream;
import java.time.Duration;

/** Standard error: notes that stay, and below them one line of progress. Any thread may write. */
public final class ProgressLine {
    /** A terminal has its line redrawn. Anything else gets a plain line now and then, and never an escape code. */
    public enum Screen {
        TERMINAL,
        PLAIN
    }

    private static final Duration PLAIN_INTERVAL = Duration.ofSeconds(5);
    private static final int BAR_WIDTH = 20;
    private static final String ERASE_LINE = "\r\033[K";
    private static final String NO_WRAP = "\033[?7l%s\033[?7h";

    private final PrintStream stream;
    private final Screen screen;
    private long printedNanos = System.nanoTime();

    public ProgressLine(PrintStream stream, Screen screen) {
        this.stream = stream;
        this.screen = screen;
    }

    /** Java cannot tell whether standard error is a terminal, so the launcher says. */
    public static ProgressLine onStandardError() {
        return new ProgressLine(System.err, Boolean.getBoolean("hypercube.terminal") ? Screen.TERMINAL : Screen.PLAIN);
    }

    public synchronized void note(String text) {
        clear();
        stream.println(text.stripTrailing());
        printedNanos = System.nanoTime();
    }

    /** Shows work of which a measured fraction, from 0 to 1, is done. */
    public void show(double fraction, String activity) {
        int filled = (int) (fraction * BAR_WIDTH);
        var bar = screen == Screen.TERMINAL ? "█".repeat(filled) + "░".repeat(BAR_WIDTH - filled) + " " : "";
        show("%s%3d%% %s".formatted(bar, (int) (fraction * 100), activity));
    }

    /** Shows work that cannot be measured. */
    public synchronized void show(String activity) {
        if (screen == Screen.TERMINAL) {
            stream.print(ERASE_LINE + NO_WRAP.formatted(activity));
        } else if (System.nanoTime() - printedNanos >= PLAIN_INTERVAL.toNanos()) {
            note(activity);
        }
    }

    public synchronized void clear() {
        if (screen == Screen.TERMINAL) {
            stream.print(ERASE_LINE);
        }
    }
}
