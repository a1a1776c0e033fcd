package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.night.BatchExplanation;
import hypercube.cli.night.NightRequest;
import hypercube.cli.night.QueryFiles;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.spark.night.BatchOptions;
import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;

@CommandLine.Command(
        name = "night",
        description = {
            "Run every .sql file below DIR, over one version.",
            "Run again after an interruption, it keeps the version and does only what is missing."
        })
final class NightCommand extends ClientCommand {
    @Parameters(paramLabel = "DIR", description = "The batch. Each first-level folder is one analyst's.")
    Path batch;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description =
                    "Gets night.json, and the result of a/b.sql in a/b/. "
                            + "A plain path is on this machine; a URL is written by the cluster. Only --explain can do without.")
    String out;

    @Option(
            names = "--explain",
            description = "Only show the night's plan and a rough forecast. No join runs, and nothing is written.")
    boolean explain;

    @Option(
            names = "--deadline",
            paramLabel = "06:00",
            converter = TimeOfDay.class,
            description = "The local time by which the night should end. A late night still runs to its end.")
    LocalTime deadline;

    @Option(
            names = "--detach",
            description =
                    "Return once the cluster has accepted the night, which then needs no client. --out must be a URL.")
    boolean detach;

    @Mixin
    QueryOptions options;

    @Option(
            names = "--no-share",
            description = "Let each query do all of its own work, even if another is equal or similar.")
    boolean noShare;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "Queries in flight at once (default: as many as keep the cores busy).")
    Integer parallel;

    @Option(
            names = "--patience",
            paramLabel = "SECONDS",
            converter = PositiveNumberConverter.Count.class,
            description =
                    "Stop with exit code 3 once everything has been refused for this long (default: ${DEFAULT-VALUE}).")
    int patienceSeconds = BatchOptions.PATIENCE_SECONDS;

    static final class TimeOfDay implements ITypeConverter<LocalTime> {
        @Override
        public LocalTime convert(String text) {
            try {
                return LocalTime.parse(text, DateTimeFormatter.ofPattern("H:mm[:ss]"));
            } catch (DateTimeParseException malformed) {
                throw new TypeConversionException("'" + text + "' is not a time of day, such as 06:00");
            }
        }
    }

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        if (!explain && out == null) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A night needs --out DIR for its results.");
        } else if (!explain && detach && (gateways.isEmbedded() || !LocationParser.isUrl(out))) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "--detach needs a cluster, and a URL for --out that the cluster can write.");
        }
        String queries = QueryFiles.asJson(batch);
        Optional<NightRequest> night = explain ? Optional.empty() : Optional.of(request(queries));
        options.applyTo(gateways);
        gateways.set("spark.hypercube.share", !noShare);
        if (night.isEmpty()) {
            var plan = BatchExplanation.of(queries, deadlineHere(), gateways, watcher);
            console.result(plan.fields(), plan.text());
            plan.error().ifPresent(why -> {
                throw why.exception();
            });
        } else if (detach) {
            night.get().detach(gateways);
            console.result(
                    Map.of("status", "accepted", "out", night.get().out().toString()),
                    "The cluster has accepted the night. To follow it, run the same command without --detach.");
        } else {
            var summary = night.get().run(gateways, console.progress());
            console.result(summary, summary.text());
            if (summary.error() != null) {
                throw summary.error().exception();
            }
        }
    }

    private NightRequest request(String queries) {
        var arguments = new HashMap<String, Object>();
        deadlineHere().ifPresent(time -> arguments.put("deadline", time));
        Optional.ofNullable(parallel).ifPresent(count -> arguments.put("parallel", count));
        return new NightRequest(queries, ResultDestination.of(out), arguments, Duration.ofSeconds(patienceSeconds));
    }

    /** The gateway's clock may be in another zone. */
    private Optional<String> deadlineHere() {
        return Optional.ofNullable(deadline).map(time -> time + " " + ZoneId.systemDefault());
    }
}
