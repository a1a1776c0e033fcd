package hypercube.cli;

import com.google.common.primitives.Booleans;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.night.BatchExplanation;
import hypercube.cli.night.BatchQuery;
import hypercube.cli.night.NightClient;
import hypercube.cli.night.NightPlace;
import hypercube.cli.night.SweepFile;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.BatchSummary;
import hypercube.gateway.night.NamedNights;
import hypercube.gateway.result.ResultFormat;
import hypercube.store.disk.LocationParser;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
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
    @Parameters(
            paramLabel = "DIR",
            arity = "0..1",
            description = "The batch. Each first-level folder is one analyst's. Only --cancel can do without.")
    Path batch;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Gets night.json, and the result of a/b.sql in a/b/. "
                    + "A plain path is on this machine; a URL is written by the cluster. A night needs this or --name.")
    String out;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description =
                    "Keep the results in the store under this name, in place of --out. SQL reads them with results('a/b').")
    String name;

    @Option(
            names = "--explain",
            description = "Only show the night's plan and a rough forecast. No join runs, and nothing is written.")
    boolean explain;

    @Option(
            names = "--detach",
            description =
                    "Return once the cluster has accepted the night, which then needs no client. It needs --name, or a URL as --out. "
                            + "The same command without this follows the night to its end.")
    boolean detach;

    @Option(
            names = "--cancel",
            description = "Stop the night that is running under --name, or at the URL in --out. Its results stay.")
    boolean cancel;

    @Option(
            names = "--deadline",
            paramLabel = "06:00",
            converter = TimeOfDay.class,
            description = "The local time to hold the forecast against. A late night still runs to its end.")
    LocalTime deadline;

    @Option(names = "--format", description = "Write the results as parquet (the default) or csv.")
    ResultFormat format = ResultFormat.PARQUET;

    @Option(
            names = "--sweep",
            paramLabel = "FILE.csv",
            description =
                    "Run each query for each row of parameters in this file, whose header names them. A query's one result has them as its first columns.")
    Path sweep;

    @Mixin
    QueryOptions options;

    // It makes each query's figures its own, and no gain in speed was measured. It is off because equal queries would
    // run twice, and a night of 200 took 54 s and not 53 (journal/measurements/earlier-figures.md). Turn it on to
    // measure single
    // queries. See journal/decisions/equal-queries.md and journal/decisions/reduce-then-join.md.
    @Option(
            names = "--no-share",
            description = "Let each query do all of its own work, even if another is equal or similar.")
    boolean noShare;

    @Option(
            names = "--parallel",
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "Queries in flight at once (default: by the cluster's cores).")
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
        options.writeAs(format);
        var terms = BatchOptions.of(
                options.allSettings(), Optional.ofNullable(deadline), !noShare, parallel, patienceSeconds);
        if (Booleans.countTrue(explain, detach, cancel) > 1) {
            throw new CodedException(ErrorCode.BAD_OPTION, "Give only one of --explain, --detach and --cancel.");
        } else if (batch == null && !cancel) {
            throw new CodedException(ErrorCode.BAD_OPTION, "A night needs DIR, the folder of its queries.");
        } else if (explain) {
            explain(terms, console, gateways, watcher);
        } else if ((out == null) == (name == null)) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "A night needs --out DIR for its results, or --name NAME to keep them in the store, but not both.");
        } else if ((detach || cancel) && (gateways.isEmbedded() || name == null && !LocationParser.isUrl(out))) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "%s needs a cluster, and a URL as --out or a --name. Any other night ends with its client."
                            .formatted(detach ? "--detach" : "--cancel"));
        } else if (cancel) {
            var summary = NightClient.cancel(place(), gateways);
            console.receipt(summary, "The night has stopped. " + summary.text());
        } else {
            run(terms, console, gateways);
        }
    }

    /** For a night that the cluster writes. */
    private NightPlace place() {
        return name == null
                ? NightPlace.out(ResultDestination.of(out).toString())
                : NightPlace.named(NamedNights.requireName(name));
    }

    private List<BatchQuery> queries() throws IOException {
        UnaryOperator<String> swept = sweep == null ? UnaryOperator.identity() : SweepFile.read(sweep);
        return BatchQuery.allIn(batch).stream()
                .map(query -> query.askedAs(sql -> swept.apply(options.asked(sql))))
                .toList();
    }

    private void explain(BatchOptions terms, Console console, FailoverSession gateways, ProgressWatcher watcher)
            throws IOException {
        var queries = queries();
        options.applyTo(gateways);
        var plan = BatchExplanation.of(queries, terms, gateways, watcher);
        console.result(plan.fields(), plan.text());
        plan.error().ifPresent(why -> {
            throw why.exception();
        });
    }

    private void run(BatchOptions terms, Console console, FailoverSession gateways) throws IOException {
        var night = new NightClient(queries(), terms, gateways, console.progress());
        options.applyTo(gateways);
        if (detach) {
            var begun = night.detach(place());
            console.receipt(
                    begun,
                    "The cluster has accepted %,d queries on version %d. Run this without --detach to follow them, or %s."
                            .formatted(
                                    begun.queries().size(),
                                    begun.version(),
                                    name == null
                                            ? "read " + out + "/" + BatchSummary.FILE
                                            : "CALL list_results('" + name + "')"));
            return;
        }
        var summary = name == null ? night.run(ResultDestination.of(out)) : night.run(place());
        String kept =
                name == null ? "" : "\nRead a result with results('FOLDER/QUERY', night => '%s').".formatted(name);
        console.receipt(summary, summary.text() + kept);
        if (summary.error() != null) {
            throw summary.error().exception();
        }
    }
}
