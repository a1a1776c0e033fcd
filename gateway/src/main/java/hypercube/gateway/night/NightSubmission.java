package hypercube.gateway.night;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import hypercube.gateway.access.RequestToken;
import hypercube.store.catalog.VersionCatalog;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/**
 * All that a gateway needs to run a night, even a gateway that has never met its client.
 *
 * @param token the night stops if its user no longer has this
 * @param out the folder as its user named it
 * @param place the folder's full URL. A gateway runs one night at a time for each place
 * @param queries their texts, by name
 * @param detached whether the night goes on without a client
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record NightSubmission(
        String user,
        RequestToken token,
        String out,
        String place,
        Map<String, String> queries,
        BatchOptions options,
        Session session,
        boolean detached) {
    /**
     * What the submitting session held.
     *
     * @param settings those that differ from the gateway's own
     * @param namespace the current catalog, and the namespace within it
     * @param repeatable whether that was all. Temporary views, variables and functions cannot be made again elsewhere
     */
    @JsonIgnoreProperties(ignoreUnknown = true)
    public record Session(Map<String, String> settings, List<String> namespace, boolean repeatable) {}

    /** Those of the unreadable queries too. */
    NavigableSet<String> names() {
        var names = new TreeSet<>(queries.keySet());
        names.addAll(options.unreadable().keySet());
        return names;
    }

    /** Empty for the latest. */
    Optional<Long> askedVersion() {
        return VersionCatalog.numberIn(session.settings().getOrDefault(VersionCatalog.VERSION, ""));
    }

    boolean asksTheSameAs(NightSubmission other) {
        return user.equals(other.user)
                && queries.equals(other.queries)
                && session.equals(other.session)
                && (session.repeatable || options.id().equals(other.options.id()));
    }

    NightSubmission asDetached() {
        return new NightSubmission(user, token, out, place, queries, options, session, true);
    }
}
