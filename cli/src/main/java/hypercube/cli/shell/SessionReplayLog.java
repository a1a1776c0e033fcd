package hypercube.cli.shell;

import hypercube.cli.client.GatewaySession;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.apache.spark.sql.Row;

/**
 * What the shell's statements have done to its session, as statements that do the same at another gateway.
 *
 * <p>It logs the state that a statement left, and not its text: a pin as the version's number, and a variable as its
 * value. Only a view or a function is made again from its text, and is then checked against the original.
 *
 * <p>A view that all sessions of a gateway share is never made again, since that would change it for the others. The
 * next gateway may lack it, but must not have another in place of one that the shell's statements have touched.
 */
final class SessionReplayLog {
    /** A row of {@code CALL session_state()}. A view or a function has no {@code restore}. */
    private record StateRow(String digest, List<String> restore, String remove) {
        boolean isShared() {
            return restore != null && restore.isEmpty();
        }
    }

    /**
     * @param needs the temporary views and functions that it alters or drops. It is left out where the session lacks one,
     *     since it would then act on a stored view of that name.
     */
    private record Step(String sql, List<String> needs) {}

    private static final Pattern REPLACES_TEMPORARY = Pattern.compile("(?i)\\bCREATE\\s+OR\\s+REPLACE\\s+TEMP");

    /** A statement with one of these may change a view without spelling out its name. */
    private static final Pattern HIDES_NAMES = Pattern.compile("(?i)\\b(EXECUTE|IDENTIFIER|CASCADE)\\b|\\$\\{|``|\"\"");

    private final List<Step> statements = new ArrayList<>();
    /** What the statements have made of each item that they touched; null for one that they removed. */
    private final Map<String, StateRow> expected = new HashMap<>();

    /** The follower's, as the last statement left it. Null until it is checked, as each gateway has settings of its own. */
    private Map<String, StateRow> state;

    /** How far each gateway has got with the log. The shell returns to one after a query's trial at another. */
    private final Map<GatewaySession, Integer> applied = new WeakHashMap<>();

    private GatewaySession follower;

    /** A statement whose changes have not been looked at, as when it was cancelled half-way; otherwise null. */
    private String unlogged;

    /** Gives the gateway's session the logged state, if it does not have it yet. Throws if that cannot be done. */
    void replayAt(GatewaySession gateway) {
        if (gateway != follower) {
            follower = gateway;
            state = null;
            unlogged = null;
        } else if (unlogged != null) {
            logChanges(gateway);
        }
        var refusals = new StringBuilder();
        for (int next = applied.getOrDefault(gateway, 0); next < statements.size(); next++) {
            Step step = statements.get(next);
            try {
                if (step.needs.isEmpty() || stateAt(gateway).keySet().containsAll(step.needs)) {
                    gateway.execute(step.sql, Map.of());
                }
            } catch (CodedException failed) {
                if (failed.code().exitCode() != ErrorCode.BAD_SQL.exitCode()) {
                    throw failed;
                }
                // A later statement may have undone this one. Only the state at the end counts.
                refusals.append(' ').append(failed.reason());
            }
            applied.put(gateway, next + 1);
        }
        if (state == null) {
            var replayed = stateAt(gateway);
            expected.forEach((name, item) -> {
                StateRow found = replayed.get(name);
                boolean isLeftBehind = found == null && item != null && item.isShared();
                if (!isLeftBehind && !Objects.equals(item, found)) {
                    throw unrestorable("The " + name + " would no longer be the same." + refusals);
                }
            });
            state = replayed;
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
        List<String> goneDefinitions = new ArrayList<>();
        state.forEach((name, item) -> {
            if (!after.containsKey(name) && mayBeOwnChange(name, item)) {
                expected.put(name, null);
                if (item.restore == null) {
                    goneDefinitions.add(name);
                } else if (!item.isShared()) {
                    statements.add(new Step(item.remove, List.of()));
                }
            }
        });
        after.forEach((name, item) -> {
            // A statement may have defined a shared view just as this gateway already had it.
            if (!item.equals(state.get(name)) && mayBeOwnChange(name, item)
                    || item.isShared() && mentions(unlogged, name)) {
                expected.put(name, item);
                if (item.restore == null) {
                    boolean isAltered = state.containsKey(name) && !replacesTemporary(unlogged);
                    statements.add(new Step(unlogged, isAltered ? List.of(name) : goneDefinitions));
                } else {
                    item.restore.forEach(sql -> statements.add(new Step(sql, List.of())));
                }
            }
        });
        // These come last, since a rename needs the view under its old name.
        goneDefinitions.forEach(name -> statements.add(new Step(state.get(name).remove, List.of(name))));
        state = after;
        applied.put(gateway, statements.size());
        unlogged = null;
    }

    /** Quoted words count, since EXECUTE IMMEDIATE runs them. In an ALTER they are only a value or a comment. */
    private static boolean replacesTemporary(String sql) {
        return !StatementSplitter.verbOf(sql).equals("alter")
                && REPLACES_TEMPORARY.matcher(sql).find();
    }

    /** Other clients change shared views too. */
    private boolean mayBeOwnChange(String name, StateRow item) {
        return !item.isShared()
                || mentions(unlogged, name)
                || HIDES_NAMES.matcher(unlogged).find();
    }

    private static boolean mentions(String sql, String sharedItem) {
        String name = sharedItem.substring(sharedItem.indexOf('.') + 1);
        return Pattern.compile("(?iu)(?<!\\w)" + Pattern.quote(name) + "(?!\\w)")
                .matcher(sql)
                .find();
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
