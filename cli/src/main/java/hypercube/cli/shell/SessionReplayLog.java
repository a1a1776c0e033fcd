package hypercube.cli.shell;

import hypercube.cli.client.GatewaySession;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.apache.spark.sql.Row;

/**
 * What the shell's statements have done to its session, as statements that do the same at another gateway.
 *
 * <p>It logs the state that a statement left, and not its text: a pin as the version's number, and a variable as its
 * value. Only a view or a function is made again from its text, and is then checked against the original.
 */
final class SessionReplayLog {
    /** A row of {@code CALL session_state()}. A view or a function has no {@code restore}. */
    private record StateRow(String digest, List<String> restore, String remove) {}

    private final List<String> statements = new ArrayList<>();
    private final Set<String> changedItems = new HashSet<>();
    /** As the last statement left it; null until a gateway has been reached. */
    private Map<String, StateRow> state;

    /** How far each gateway has got with the log. The shell returns to one after a query's trial at another. */
    private final Map<GatewaySession, Integer> applied = new WeakHashMap<>();

    private GatewaySession follower;
    private boolean checked = true;

    /** A statement whose changes have not been looked at, as when it was cancelled half-way; otherwise null. */
    private String unlogged;

    /** Gives the gateway's session the logged state, if it does not have it yet. Throws if that cannot be done. */
    void replayAt(GatewaySession gateway) {
        if (gateway != follower) {
            follower = gateway;
            checked = statements.isEmpty();
            unlogged = null;
        } else if (unlogged != null) {
            logChanges(gateway);
        }
        for (int next = applied.getOrDefault(gateway, 0); next < statements.size(); next++) {
            try {
                gateway.execute(statements.get(next), Map.of());
                applied.put(gateway, next + 1);
            } catch (CodedException failed) {
                throw failed.code().exitCode() == ErrorCode.BAD_SQL.exitCode() ? unrestorable(failed.reason()) : failed;
            }
        }
        if (state == null) {
            state = stateAt(gateway);
        }
        if (!checked) {
            var replayed = stateAt(gateway);
            for (String name : changedItems) {
                if (!Objects.equals(state.get(name), replayed.get(name))) {
                    throw unrestorable("The " + name + " would no longer be the same.");
                }
            }
            checked = true;
        }
    }

    /** Runs a statement at a gateway that has the logged state, and logs what it changes. */
    <T> T record(GatewaySession gateway, String sql, Supplier<T> statement) {
        unlogged = sql;
        T result = statement.get();
        logChanges(gateway);
        return result;
    }

    private void logChanges(GatewaySession gateway) {
        var after = stateAt(gateway);
        state.forEach((name, item) -> {
            if (!after.containsKey(name)) {
                changedItems.add(name);
                statements.add(item.remove);
            }
        });
        after.forEach((name, item) -> {
            if (!item.equals(state.get(name))) {
                changedItems.add(name);
                statements.addAll(item.restore == null ? List.of(unlogged) : item.restore);
            }
        });
        state = after;
        applied.put(gateway, statements.size());
        unlogged = null;
    }

    private static Map<String, StateRow> stateAt(GatewaySession gateway) {
        var items = new LinkedHashMap<String, StateRow>();
        // The catalog is named, since the session may have made another the current one.
        for (Row row : gateway.call("hypercube.session_state", Map.of())) {
            int restore = row.fieldIndex("restore");
            items.put(
                    row.getAs("item"),
                    new StateRow(
                            row.getAs("digest"),
                            row.isNullAt(restore) ? null : List.copyOf(row.getList(restore)),
                            row.getAs("remove")));
        }
        return items;
    }

    private static CodedException unrestorable(String why) {
        return new CodedException(
                ErrorCode.FAILED,
                "The session was lost with its gateway, and cannot be made again. %s Start the shell anew."
                        .formatted(why));
    }
}
