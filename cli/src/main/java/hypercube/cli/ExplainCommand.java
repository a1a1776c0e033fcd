package hypercube.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.gateway.Json;
import java.io.IOException;
import org.apache.spark.sql.Row;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "explain", description = "Show a query's grid and estimate. No row moves.")
final class ExplainCommand extends ClientCommand {
    @Mixin
    SqlArgument query;

    @Mixin
    QueryOptions options;

    @Option(names = "--analyze", description = "Run it too, and set what happened beside the estimate.")
    boolean analyze;

    @Override
    void run(Console console, FailoverSession gateways, ProgressWatcher watcher) throws IOException {
        String sql = options.asked(query.sql());
        options.applyTo(gateways);
        Row answer = gateways.withFailover(gateway -> gateways.withRestarts(sql, run -> {
            var procedure = analyze ? "explain_analyze" : "explain";
            return watcher.follow(gateway, run.id(), () -> gateway.call(procedure, run.arguments()))
                    .get(0);
        }));
        console.result(Json.read(answer.getString(0), ObjectNode.class), answer.getAs("text"));
    }
}
