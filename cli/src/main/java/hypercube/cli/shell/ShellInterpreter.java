package hypercube.cli.shell;

import hypercube.cli.client.ChangeReceipt;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.KeyedRequest;
import hypercube.cli.client.PreviewReply;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.PublishedVersion;
import hypercube.cli.client.SqlFile;
import hypercube.cli.terminal.ProgressLine;
import hypercube.cli.terminal.ResultTable;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.sql.SqlLexer;
import hypercube.store.disk.LocationParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.spark.sql.Row;

/** Carries out what is typed in the shell: SQL, and the shell's own commands, which begin with a dot. */
public final class ShellInterpreter {
    /** Hears each result, and its text in the format of the moment. */
    public interface ResultListener {
        void accept(ResultTable result, String text);
    }

    static final List<String> COMMANDS =
            List.of(".help", ".tables", ".schema", ".versions", ".mode", ".rows", ".plan", ".read", ".output", ".quit");

    private static final String HELP = """
            End a statement with a semicolon. Tab completes, Ctrl-R searches the history, Ctrl-C cancels.
              .tables                  list the tables
              .schema TABLE            list a table's columns
              .versions                list the load versions; CALL pin(3); makes the session read one
              .mode table|csv|json     choose how rows are printed
              .rows N                  print at most N rows
              .plan on|off             show every query's plan, or only a costly one's
              .read FILE               run the statements in a file
              .output [FILE]           write the results to a file, or without one print them again
              .quit                    leave, as does Ctrl-D
            EXPLAIN before a query shows its grid and estimate; EXPLAIN ANALYZE runs it too.
            """;
    private static final Set<String> QUERIES = Set.of("select", "with", "from", "values", "table", "since", "");

    /** Statements that can be repeated at another gateway. Any other may be a load without a key. */
    private static final Set<String> REPEATABLE =
            Set.of("set", "reset", "create", "alter", "drop", "declare", "use", "show", "describe", "desc", "explain");

    private static final Set<String> CHANGES =
            Set.of("delete", "update", "merge", "insert", "truncate", "create", "replace", "drop", "alter");

    private static final int MOST_NESTED_FILES = 16;
    private static final Pattern PINNING = Pattern.compile("(?i)CALL\\s+(un)?pin\\b");

    private final FailoverSession gateways;
    private final ProgressWatcher watcher;
    private final ProgressLine progress;
    private final ResultListener output;
    private final SessionReplayLog log = new SessionReplayLog();
    private ResultTable.OutputFormat format;
    private Optional<Integer> mostRows = Optional.empty();
    private Optional<Path> outputFile = Optional.empty();
    private int openFiles;
    private volatile GatewaySession busyWith;

    public ShellInterpreter(
            FailoverSession gateways,
            ProgressWatcher watcher,
            ProgressLine progress,
            ResultTable.OutputFormat format,
            ResultListener output) {
        this.gateways = gateways;
        this.watcher = watcher;
        this.progress = progress;
        this.format = format;
        this.output = output;
        watcher.showOnlyCostlyPlans(true);
    }

    /** Whether the statement only lists or describes something, though it is no query. */
    public static boolean describes(String sql) {
        return Set.of("show", "describe", "desc").contains(StatementSplitter.verbOf(sql));
    }

    /** Only the gateway can tell for sure, since the statement may be about a temporary view. */
    public static boolean mayChangeTables(String sql) {
        return CHANGES.contains(StatementSplitter.mainVerbOf(sql));
    }

    public static boolean isCall(String sql) {
        return StatementSplitter.verbOf(sql).equals("call");
    }

    /** Sends one statement that may not be safe to repeat, and gives its result to the listener. */
    public void runOnce(String sql) {
        printReceipt(atMostOnce(sql));
    }

    static boolean isCommand(String text) {
        return text.stripLeading().startsWith(".");
    }

    static boolean isFarewell(String text) {
        return text.strip().matches("(?i)(\\.?(quit|exit)|\\.q);?");
    }

    /** Carries out a command or some statements. Throws at the first that fails. */
    void hear(String text) {
        if (isCommand(text)) {
            obey(text.strip().replaceFirst("\\s*;$", "").split("\\s+", 2));
        } else {
            StatementSplitter.forEachIn(text, this::execute);
        }
    }

    /** Stops what is running, on the cluster too. Any thread may call it. */
    void cancel() {
        var gateway = busyWith;
        if (!watcher.cancel() && gateway != null) {
            gateway.cancelAll();
        }
    }

    private void obey(String[] words) {
        var argument = words.length == 2 ? words[1] : "";
        if (words[0].equals(".help") && words.length == 1) {
            progress.note(HELP);
        } else if (words[0].equals(".tables") && words.length == 1) {
            execute("SHOW TABLES");
        } else if (words[0].equals(".versions") && words.length == 1) {
            print(PublishedVersion.table(PublishedVersion.all(gateways)));
        } else if (words[0].equals(".schema") && !argument.isEmpty()) {
            execute("DESCRIBE " + argument);
        } else if (words[0].equals(".mode") && argument.matches("(?i)table|csv|json")) {
            format = ResultTable.OutputFormat.valueOf(argument.toUpperCase(Locale.ROOT));
        } else if (words[0].equals(".rows") && argument.matches("[1-9]\\d{0,8}")) {
            mostRows = Optional.of(Integer.valueOf(argument));
        } else if (words[0].equals(".plan") && argument.matches("on|off")) {
            watcher.showOnlyCostlyPlans(argument.equals("off"));
        } else if (words[0].equals(".read") && !argument.isEmpty()) {
            read(fileNamed(argument));
        } else if (words[0].equals(".output")) {
            Optional<Path> file = Optional.of(argument)
                    .filter(name -> !name.matches("|stdout"))
                    .map(ShellInterpreter::fileNamed);
            file.ifPresent(chosen -> write(chosen, "", StandardOpenOption.TRUNCATE_EXISTING));
            outputFile = file;
        } else {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "Cannot make sense of '%s'. Try .help.".formatted(String.join(" ", words)));
        }
    }

    private static Path fileNamed(String argument) {
        return LocationParser.local(argument.replaceFirst("^(['\"])(.*)\\1$", "$2")
                .replaceFirst("^~(?=/)", System.getProperty("user.home")));
    }

    /** The file is read whole first, so that none of it runs if it is not text. */
    private void read(Path file) {
        if (openFiles == MOST_NESTED_FILES) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "%s lies under %d other files, so it probably reads itself.".formatted(file, openFiles));
        }
        openFiles++;
        try {
            new Shell(this, gateways, progress).follow(new BufferedReader(new StringReader(SqlFile.read(file))));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        } finally {
            openFiles--;
        }
    }

    private void emit(ResultTable table, String text) {
        outputFile.ifPresentOrElse(
                file -> write(file, text, StandardOpenOption.APPEND), () -> output.accept(table, text));
    }

    private static void write(Path file, String text, StandardOpenOption how) {
        try {
            Files.writeString(file, text, StandardOpenOption.CREATE, StandardOpenOption.WRITE, how);
        } catch (IOException unwritable) {
            throw new CodedException(
                    how == StandardOpenOption.APPEND ? ErrorCode.FAILED : ErrorCode.BAD_OPTION,
                    "Cannot write %s: %s".formatted(file, unwritable));
        }
    }

    /** With a key, a change can be repeated at another gateway. Tells whether the statement was one. */
    private boolean change(String sql) {
        List<Row> saved = KeyedRequest.withNewKey()
                .call("change", Map.of("sql", sql, "skip_others", true), gateways, watcher, log::replayAt);
        saved.forEach(answer -> progress.note(new ChangeReceipt(answer).text()));
        return !saved.isEmpty();
    }

    private void execute(String sql) {
        if (mayChangeTables(sql) && change(sql)) {
            return;
        }
        var verb = StatementSplitter.verbOf(sql);
        if (QUERIES.contains(verb)) {
            query(sql);
        } else if (REPEATABLE.contains(verb)
                || SqlLexer.afterComments(PINNING, sql).lookingAt()) {
            print(inSession(gateway -> statement(sql, UUID.randomUUID().toString(), gateway, () -> {})));
        } else {
            runOnce(sql);
        }
    }

    /** A plain failure would tell the user that a load which has been saved may be sent again. */
    private void printReceipt(ResultTable table) {
        try {
            print(table);
        } catch (CodedException unwritten) {
            throw new CodedException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The statement has taken effect, but its result is lost. " + unwritten.reason());
        }
    }

    /** Runs work that is safe to repeat, at a gateway that has the session's state. */
    private <T> T inSession(Function<GatewaySession, T> work) {
        return gateways.withFailover(gateway -> {
            log.replayAt(gateway);
            return work.apply(gateway);
        });
    }

    /** A failure leaves the statement in doubt, unless it is the gateway's refusal or a mistake in the statement itself. */
    private ResultTable atMostOnce(String sql) {
        var gateway = inSession(ready -> ready);
        var accepted = new AtomicBoolean();
        String key = UUID.randomUUID().toString();
        try {
            return statement(sql, key, gateway, () -> accepted.set(true));
        } catch (RuntimeException failed) {
            var failure = CodedFailure.of(failed);
            boolean mistake = failure.code() == ErrorCode.BAD_SQL;
            // A call has run by the time it is accepted. A query within EXECUTE IMMEDIATE runs only when it is read.
            boolean certain = accepted.get() ? mistake && !isCall(sql) : mistake || GatewaySession.isAnswer(failed);
            if (certain && failure.code() != ErrorCode.OUTCOME_UNKNOWN) {
                throw failed;
            }
            throw new CodedException(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The statement may have taken effect. Repeat a load or a change only with its key. If you gave it none, add key => '%s'. (%s)"
                            .formatted(key, failure.message()));
        }
    }

    private void query(String sql) {
        var preview = inSession(gateway -> gateways.withRestarts(
                sql,
                run -> watcher.follow(
                        gateway, run.id(), () -> PreviewReply.of(gateway, run.announced(), format, mostRows))));
        emit(preview.table(), preview.table().in(format));
        progress.note(preview.summary());
    }

    private ResultTable statement(String sql, String key, GatewaySession gateway, Runnable whenAccepted) {
        busyWith = gateway;
        try {
            return log.record(
                    gateway,
                    sql,
                    () -> gateway.withResultOf(sql, key, result -> {
                        whenAccepted.run();
                        return ResultTable.of(result);
                    }));
        } finally {
            busyWith = null;
        }
    }

    /** A lone value, such as a plan, reads better without a box around it. */
    private void print(ResultTable table) {
        if (format == ResultTable.OutputFormat.TABLE
                && table.rows().size() == 1
                && table.columns().size() == 1
                && table.rows().get(0).get(0).isTextual()) {
            emit(table, table.rows().get(0).get(0).asText().stripTrailing() + "\n");
        } else if (!table.columns().isEmpty()) {
            emit(table, table.in(format));
        }
    }
}
