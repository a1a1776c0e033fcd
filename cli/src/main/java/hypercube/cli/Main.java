package hypercube.cli;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.store.disk.LocationParser;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.logging.LogManager;
import org.apache.commons.lang3.StringUtils;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The command line. Every command ends in one of the exit codes of {@link ErrorCode}, or in 0. */
@CommandLine.Command(
        name = "hypercube",
        description = "Runs a many-table join across many machines in one shuffle round.",
        mixinStandardHelpOptions = true,
        version = "hypercube 0.1.0",
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:Complete",
            "1:Failed; nothing was published for what failed",
            "2:Bad input: SQL, file, option or credentials",
            "3:Refused for now, such as too few workers; try later",
            "4:The outcome of a load, change, backup, restore or CALL is unknown; the message says what to do"
        },
        subcommands = {
            DemoCommand.class,
            GenerateCommand.class,
            LoadCommand.class,
            VersionsCommand.class,
            RollbackCommand.class,
            CompactCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            ExplainCommand.class,
            QueryCommand.class,
            PlanCommand.class,
            NightCommand.class,
            ShellCommand.class,
            ClusterCommand.class,
            NodeCommand.class,
            CommandLine.HelpCommand.class
        })
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(run(arguments));
    }

    static int run(String... arguments) {
        System.setProperty("log4j2.configurationFile", "classpath:hypercube/cli/log4j2.properties");
        LogManager.getLogManager().reset();
        Locale.setDefault(Locale.US);
        return new CommandLine(new Main())
                .registerConverter(Path.class, Main::localPath)
                .setExpandAtFiles(false)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setParameterExceptionHandler(Main::rejectArguments)
                .execute(arguments);
    }

    private static Path localPath(String argument) {
        try {
            return LocationParser.local(argument);
        } catch (CodedException refusal) {
            throw new TypeConversionException(StringUtils.removeEnd(refusal.reason(), "."));
        }
    }

    private static int rejectArguments(ParameterException wrong, String[] arguments) {
        var command = wrong.getCommandLine();
        if (arguments.length == 0) {
            command.usage(System.err);
            return ErrorCode.BAD_OPTION.exitCode();
        }
        var advice = wrong instanceof UnmatchedArgumentException unmatched
                        && !unmatched.getSuggestions().isEmpty()
                ? "Did you mean " + unmatched.getSuggestions().get(0) + "?"
                : "See `" + command.getCommandSpec().qualifiedName() + " --help`.";
        var failure = new CodedFailure(ErrorCode.BAD_OPTION, wrong.getMessage() + ". " + advice);
        return new Console(Arrays.asList(arguments).contains("--json") ? Console.Style.JSON : Console.Style.TEXT)
                .fail(failure);
    }
}
