package hypercube.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.GatewaySession;
import hypercube.cli.client.LocalResultFolder;
import hypercube.cli.client.PreviewReply;
import hypercube.cli.client.ProgressWatcher;
import hypercube.cli.client.ResultDestination;
import hypercube.cli.client.StagingFolder;
import hypercube.cli.shell.ShellInterpreter;
import hypercube.cli.terminal.ResultTable;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.result.ResultFormat;
import java.io.IOException;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(
        name = "query",
        description = "Run a query, or a statement such as DELETE. The estimate is printed before any row moves.")
final class QueryCommand extends ClientCommand {
    @Mixin
    SqlArgument query;

    @Mixin
    QueryOptions options;

    @Mixin
    PublishOptions terms = new PublishOptions();

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Gets Parquet files and _report.json, and appears only when complete. "
                    + "A plain path is on this machine; a URL is written by the cluster.")
    String out;

    @Option(
            names = "--repeat",
            paramLabel = "K",
            converter = PositiveNumberConverter.Count.class,
            description = "Run K times in one engine, reusing no statistics, tile or result.")
    int repeat = 1;

    @Option(
            names = "--format",
            description = "Print the rows as table (the default), csv or json. With --out, csv writes CSV files.")
    ResultTable.OutputFormat format = ResultTable.OutputFormat.TABLE;

    @Option(
            names = "--max-rows",
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "Without --out, print at most N rows (default: 1,000 in a table, and otherwise all).")
    Optional<Integer> maxRows = Optional.empty();

    private final ArrayNode seconds = JsonNodeFactory.instance.arrayNode();

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        String sql = options.asked(query.sql());
        if (ShellInterpreter.mayChangeTables(sql)) {
            change(sql, console, gateways, watcher);
            return;
        } else if (terms.areGiven()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION, "--key and --if-version are for a statement that changes a table.");
        }
        if (out == null && ShellInterpreter.describes(sql)) {
            options.applyTo(gateways);
            ResultTable table = gateways.withFailover(gateway -> gateway.withResultOf(sql, ResultTable::of));
            console.result(fieldsOf(table), table.in(format));
            return;
        }
        if (out == null && repeat == 1 && ShellInterpreter.isCall(sql)) {
            options.applyTo(gateways);
            ShellInterpreter.ResultListener output = (table, text) -> console.result(fieldsOf(table), text);
            new ShellInterpreter(gateways, watcher, console.progress(), format, output).runOnce(sql);
            return;
        }
        if (out != null && format == ResultTable.OutputFormat.JSON) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "--out writes Parquet or CSV, and --format json is only for printed rows. Leave one of them out.");
        }
        options.writeAs(
                out != null && format == ResultTable.OutputFormat.CSV ? ResultFormat.CSV : ResultFormat.PARQUET);
        if (out != null && ResultDestination.of(out) instanceof LocalResultFolder folder) {
            StagingFolder.requireFree(folder.path());
        }
        options.applyTo(gateways);
        for (int run = 1; run < repeat; run++) {
            var report = out == null ? preview(sql, gateways, watcher).report() : runAndDiscard(sql, gateways, watcher);
            if (run == 1 && report.hasNonNull("version")) {
                gateways.readVersion(report.get("version").asLong());
            }
        }
        if (out == null) {
            var preview = preview(sql, gateways, watcher);
            console.result(
                    preview.report().putPOJO("rows", preview.table().rows()),
                    preview.table().in(format));
            console.note(preview.summary());
        } else {
            var report = publish(sql, ResultDestination.of(out), gateways, watcher);
            console.receipt(report, PreviewReply.summary(report) + " The result is in " + out + ".");
        }
    }

    private static Map<String, Object> fieldsOf(ResultTable table) {
        return Map.of("status", "complete", "columns", table.columns(), "rows", table.rows());
    }

    private void change(String sql, Console console, FailoverSession gateways, ProgressWatcher watcher) {
        if (out != null || repeat > 1) {
            throw new CodedException(
                    ErrorCode.BAD_SQL,
                    "--out and --repeat need one query, such as a SELECT, but were given a command.");
        }
        options.applyTo(gateways);
        terms.publish("change", Map.of("sql", sql), console, gateways, watcher);
    }

    private PreviewReply preview(String sql, FailoverSession gateways, ProgressWatcher watcher) {
        return gateways.withFailover(gateway -> {
            var stopwatch = stopwatch();
            var preview = gateways.withRestarts(
                    sql,
                    run -> watcher.follow(
                            gateway, run.id(), () -> PreviewReply.of(gateway, run.announced(), format, maxRows)));
            stopwatch.accept(preview.report());
            return preview;
        });
    }

    /** A run whose result is written like the last one's, and then thrown away. */
    private ObjectNode runAndDiscard(String sql, FailoverSession gateways, ProgressWatcher watcher) {
        return gateways.withFailover(gateway -> gateways.withRestarts(sql, run -> {
            var stopwatch = stopwatch();
            var answer = watcher.follow(
                    gateway, run.id(), () -> gateway.call("run", run.announced().arguments()));
            gateway.call("release", Map.of("id", run.id()));
            var report = Json.read(answer.get(0).getAs("report"), ObjectNode.class);
            stopwatch.accept(report);
            return report;
        }));
    }

    /**
     * Each attempt has an id of its own, since the id names its files on the cluster. A gateway that was given up on may
     * publish to a URL at any moment, so a report with any of these ids is this command's result.
     */
    private ObjectNode publish(
            String sql, ResultDestination destination, FailoverSession gateways, ProgressWatcher watcher) {
        var ids = new HashSet<String>();
        Supplier<Optional<ObjectNode>> ownResult = () -> destination
                .report(gateways)
                .filter(report -> ids.contains(report.path("id").asText()));
        return gateways.withFailover(gateway -> gateways.withRestarts(sql, run -> {
            var published = ids.isEmpty() ? Optional.<ObjectNode>empty() : ownResult.get();
            if (published.isPresent()) {
                return published.get();
            }
            ids.add(run.id());
            try {
                return watcher.follow(
                        gateway, run.id(), () -> destination.publish(gateway, run.announced(), stopwatch()));
            } catch (RuntimeException failed) {
                if (gateway.isLost() || ids.size() == 1 && rulesOutAResult(failed)) {
                    throw failed;
                }
                try {
                    return ownResult.get().orElseThrow();
                } catch (RuntimeException noneFound) {
                    throw failed;
                }
            }
        }));
    }

    /** A damaged reply does not, and nor does a folder that exists, since a repeated rename may meet its own result. */
    private static boolean rulesOutAResult(RuntimeException failed) {
        return GatewaySession.isAnswer(failed) && CodedFailure.of(failed).code() != ErrorCode.OUTPUT_EXISTS;
    }

    /** Starts now, and when it is given a report, puts the times of all runs so far into it. */
    private Consumer<ObjectNode> stopwatch() {
        long startedNanos = System.nanoTime();
        return report -> report.set("seconds", seconds.add((System.nanoTime() - startedNanos) / 1e9));
    }
}
