package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.shell.Shell;
import hypercube.cli.shell.ShellInterpreter;
import hypercube.cli.terminal.ResultTable;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "shell", description = "Type queries, or pipe a script in; .help tells more.")
final class ShellCommand extends ClientCommand {
    @Mixin
    QueryOptions options;

    @Option(names = "--format", description = "Print rows as table (the default), csv or json.")
    ResultTable.OutputFormat format = ResultTable.OutputFormat.TABLE;

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        options.applyTo(gateways);
        boolean interactive = System.console() != null;
        var results = new ArrayList<ResultTable>();
        ShellInterpreter.ResultListener output =
                json && !interactive ? (table, text) -> results.add(table) : (table, text) -> Console.print(text);
        var interpreter = new ShellInterpreter(
                gateways, watcher, console.progress(), json ? ResultTable.OutputFormat.JSON : format, output);
        var shell = new Shell(interpreter, gateways, console.progress());
        if (interactive) {
            shell.talk();
            return;
        }
        try {
            shell.follow(new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8.newDecoder())));
        } catch (CharacterCodingException malformed) {
            throw new CodedException(ErrorCode.BAD_SQL, "The script is not in UTF-8, and was not run to its end.");
        }
        if (json) {
            console.result(Map.of("status", "complete", "results", results), "");
        }
    }
}
