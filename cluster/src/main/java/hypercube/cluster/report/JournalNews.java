package hypercube.cluster.report;

import java.util.List;
import java.util.UUID;

/**
 * What one coordinator knows of the others.
 *
 * @param heard those that answered it last time
 * @param losses every coordinator that an operator has ever given up
 */
public record JournalNews(List<String> heard, List<Loss> losses) {
    /** @param id differs each time that the machine is given up */
    public record Loss(String id, String machine) {
        private static final String RENAMING = "renaming-";

        /** For one use of {@code accept-loss}. Every coordinator records the same. */
        static String newId() {
            return RENAMING + UUID.randomUUID();
        }

        /** False for one that an earlier build recorded, after which the log kept its name. */
        public boolean renamesLog() {
            return id.startsWith(RENAMING);
        }
    }
}
