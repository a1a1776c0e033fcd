package hypercube.gateway.night;

import java.util.List;

/**
 * What a client shows of a night that runs.
 *
 * @param fraction of the queries, those that have ended
 * @param notes all that the night has had to say so far, such as why a query has failed
 */
public record NightProgress(double fraction, String activity, List<String> notes) {
    static final NightProgress BEGINNING = new NightProgress(0, "beginning", List.of());
}
