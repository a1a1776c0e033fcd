package hypercube.cli.shell;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.terminal.ProgressLine;
import hypercube.gateway.CodedFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jline.terminal.impl.DumbTerminal;
import org.jline.utils.Signals;

/** Reads statements from a person or from a script, and hands them to a {@link ShellInterpreter}. */
public record Shell(ShellInterpreter interpreter, FailoverSession gateways, ProgressLine progress) {
    private static final Path HISTORY = Path.of(System.getProperty("user.home"), ".hypercube_history");

    /** A failure ends the script, with that failure's exit code. */
    public void follow(BufferedReader script) throws IOException {
        var text = new StringBuilder();
        for (String line = nextLine(script).replaceFirst("^\uFEFF", ""); !line.isEmpty(); line = nextLine(script)) {
            boolean isFarewell = ShellInterpreter.isFarewell(line);
            if ((isFarewell || ShellInterpreter.isCommand(line)) && hearIfWhole(text)) {
                if (isFarewell) {
                    return;
                }
                interpreter.hear(line);
            } else {
                text.append(line);
                if (line.contains(";")) {
                    hearIfWhole(text);
                }
            }
        }
        interpreter.hear(text.toString());
    }

    /** The line with its end as it is written, which may be a part of a quoted value. Empty once the script has ended. */
    private static String nextLine(BufferedReader script) throws IOException {
        var line = new StringBuilder();
        for (int next = script.read(); next >= 0; next = script.read()) {
            line.append((char) next);
            if (next == '\n' || next == '\r') {
                break;
            }
        }
        return line.toString();
    }

    /** Carries the statements out and forgets them, unless the last has yet to end. Tells whether it did. */
    private boolean hearIfWhole(StringBuilder statements) {
        if (!StatementSplitter.in(statements.toString()).rest().isEmpty()) {
            return false;
        }
        interpreter.hear(statements.toString());
        statements.setLength(0);
        return true;
    }

    /** A failure is shown, and the person goes on. */
    public void talk() throws IOException {
        try (var terminal = TerminalBuilder.builder().system(true).build()) {
            terminal.handle(Terminal.Signal.INT, signal -> interpreter.cancel());
            if (terminal instanceof DumbTerminal) {
                // It hears of no signal by itself. Raised there, one reaches the reader's handler while a line is
                // typed.
                Signals.register("INT", () -> terminal.raise(Terminal.Signal.INT));
            }
            var names = new NameCompleter(Map.of());
            var reader = LineReaderBuilder.builder()
                    .terminal(terminal)
                    .parser(new UntilSemicolon(terminal))
                    .completer(names)
                    .variable(LineReader.HISTORY_FILE, HISTORY)
                    .variable(LineReader.HISTORY_IGNORE, "*token*")
                    .variable(LineReader.SECONDARY_PROMPT_PATTERN, "%P > ")
                    .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
                    .option(LineReader.Option.CASE_INSENSITIVE, true)
                    .build();
            progress.note("Connected to %s. Type .help for help."
                    .formatted(gateways.current().name()));
            do {
                names.refresh(gateways);
            } while (answer(reader));
        }
    }

    /** Tells whether to go on. */
    private boolean answer(LineReader reader) {
        try {
            String text = reader.readLine("hypercube> ");
            if (ShellInterpreter.isFarewell(text)) {
                return false;
            }
            interpreter.hear(text);
        } catch (EndOfFileException controlD) {
            return false;
        } catch (UserInterruptException controlC) {
            // Drops the line that was being typed.
        } catch (RuntimeException failed) {
            progress.note(CodedFailure.of(failed).message());
        }
        return true;
    }

    private static boolean isWhole(String text) {
        return ShellInterpreter.isCommand(text)
                || ShellInterpreter.isFarewell(text)
                || StatementSplitter.in(text).rest().isEmpty();
    }

    /** Makes Enter begin a new line of the same statement, until that has its semicolon. */
    private static final class UntilSemicolon extends DefaultParser {
        private final Terminal terminal;

        UntilSemicolon(Terminal terminal) {
            this.terminal = terminal;
            setEscapeChars(new char[0]);
            setQuoteChars(new char[0]);
        }

        @Override
        public ParsedLine parse(String text, int cursor, ParseContext context) {
            if (context == ParseContext.ACCEPT_LINE && !isWhole(text)) {
                if (terminal instanceof DumbTerminal) {
                    // The reader shows no second prompt there.
                    terminal.writer().append("         > ").flush();
                }
                throw new EOFError(-1, cursor, "The statement has no semicolon yet");
            }
            return super.parse(text, cursor, context);
        }

        @Override
        public boolean isDelimiterChar(CharSequence text, int position) {
            char character = text.charAt(position);
            return !Character.isLetterOrDigit(character) && character != '_' && character != '.';
        }
    }
}
