package hypercube.cli.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.cli.client.FailoverSession;
import hypercube.cli.client.ProgressWatcher;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.BatchOptions;
import hypercube.gateway.night.FinishTimeForecast;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.spark.sql.Row;

/** A night's plan as a gateway gives it, with the forecast held against the deadline of a night that starts now. */
public record BatchExplanation(ObjectNode fields, String text) {
    public static BatchExplanation of(
            List<BatchQuery> batch, BatchOptions terms, FailoverSession gateways, ProgressWatcher watcher) {
        var read = BatchTexts.of(batch);
        var unreadable = read.unreadable();
        String queries = Json.write(read.texts());
        gateways.set("spark.hypercube.share", terms.share());
        Row answer = gateways.withFailover(gateway -> {
            String id = UUID.randomUUID().toString();
            return watcher.follow(
                            gateway, id, () -> gateway.call("explain_batch", Map.of("queries", queries, "id", id)))
                    .get(0);
        });
        var fields = Json.read(answer.getAs("plan"), ObjectNode.class);
        var now = Instant.now();
        Optional<Instant> deadline = terms.deadlineAfter(now);
        fields.put("deadline_epoch_millis", deadline.map(Instant::toEpochMilli).orElse(null));
        unreadable.forEach((name, why) -> fields.withObjectProperty("mistakes").set(name, Json.tree(why)));
        String text = unreadable.entrySet().stream()
                .map(query -> "%s cannot run: %s\n\n"
                        .formatted(query.getKey(), query.getValue().message()))
                .collect(Collectors.joining("", "", answer.getAs("text")));
        if (fields.hasNonNull("forecast_seconds")) {
            var finish = now.plusMillis(
                    Math.round(1e3 * fields.get("forecast_seconds").asDouble()));
            fields.put("forecast_epoch_millis", finish.toEpochMilli());
            text += "Started now, it would end about "
                    + new FinishTimeForecast(finish, deadline).text(ZoneId.systemDefault()) + ".\n";
        }
        var explanation = new BatchExplanation(fields, text);
        fields.put("status", explanation.error().isPresent() ? "failed" : "complete");
        explanation.error().ifPresent(why -> fields.set("error", Json.tree(why)));
        return explanation;
    }

    /** Present if some queries cannot run. The plan is that of the others. */
    public Optional<CodedFailure> error() {
        int mistakes = fields.get("mistakes").size();
        return mistakes == 0
                ? Optional.empty()
                : Optional.of(new CodedFailure(
                        ErrorCode.BAD_SQL, "%,d of the night's queries cannot run.".formatted(mistakes)));
    }
}
