package hypercube.cli;

import hypercube.gateway.CodedFailure;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** What all commands share: their common options, and turning whatever goes wrong into one message and an exit code. */
@CommandLine.Command(sortOptions = false, usageHelpAutoWidth = true)
abstract class Subcommand implements Callable<Integer> {
    @Option(
            names = "--home",
            paramLabel = "DIR",
            order = 100,
            description =
                    "A local folder with an embedded store, or with a cluster made by `cluster up` (default: .hypercube).")
    Path home = Path.of(".hypercube");

    @Option(
            names = "--connect",
            paramLabel = "URL",
            order = 101,
            description = "The gateways of a remote cluster, as sc://host:port,host:port.")
    String connect;

    @Option(
            names = "--json",
            order = 102,
            description = "Standard output is one JSON object. The estimate and progress go to standard error.")
    boolean json;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            order = 103,
            description = "Show this help.")
    boolean help;

    /** Does the work and gives its result to the console. To end otherwise than with 0, throws a CodedException. */
    abstract void run(Console console) throws Exception;

    @Override
    public final Integer call() {
        var console = new Console(json ? Console.Style.JSON : Console.Style.TEXT);
        try {
            run(console);
            return 0;
        } catch (Exception | OutOfMemoryError | StackOverflowError thrown) {
            return console.fail(CodedFailure.of(thrown));
        }
    }
}
