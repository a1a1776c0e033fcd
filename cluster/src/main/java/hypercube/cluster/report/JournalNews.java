package hypercube.cluster.report;

import java.util.List;

/**
 * What one coordinator knows of the others.
 *
 * @param heard those that answered it last time
 * @param losses every coordinator that an operator has ever given up
 */
public record JournalNews(List<String> heard, List<Loss> losses) {
    /** @param id differs each time that the machine is given up */
    public record Loss(String id, String machine) {}
}
