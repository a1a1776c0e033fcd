package hypercube.cli;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.core.plan.SizeOnlyPlanner;
import java.util.LinkedHashMap;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@CommandLine.Command(name = "plan", description = "Lay out a grid from table sizes alone. Needs no data.")
final class PlanCommand extends Subcommand {
    @Parameters(paramLabel = "ATOMS", description = "The join, such as 'transfers(a,b) transfers(b,c) transfers(c,a)'.")
    String atoms;

    @Option(
            names = "--rows",
            required = true,
            paramLabel = "TABLE=N",
            description = "Once for each table, such as transfers=6e9.")
    Map<String, Double> rows = new LinkedHashMap<>();

    @Option(
            names = "--workers",
            required = true,
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "How many separate workers there are.")
    int workers;

    @Override
    void run(Console console) {
        try {
            var plan = SizeOnlyPlanner.of(atoms, rows, workers);
            console.result(plan.fields(), plan.text());
        } catch (IllegalArgumentException bad) {
            throw new CodedException(ErrorCode.BAD_OPTION, bad.getMessage());
        }
    }
}
