package hypercube.core.schedule;

import java.util.HashMap;
import java.util.Map;

/** How long a batch's queries take, learnt during the batch from those of the same shape. */
final class ShapeDurations {
    private final Map<String, OfShape> shapes = new HashMap<>();
    private int finished;
    private long finishedMillis;
    private long finishedSlotMillis;

    final class OfShape {
        private ScheduledQuery first;
        private int count;
        private long millis;

        void started(ScheduledQuery query) {
            first = first == null ? query : first;
        }

        void finished(ScheduledQuery query) {
            count++;
            millis += query.ranMillis;
            finished++;
            finishedMillis += query.ranMillis;
            finishedSlotMillis += query.slotMillis;
        }

        boolean isKnown() {
            return count > 0;
        }

        /** The best guess, for forecasts. */
        double expectedMillis() {
            return isKnown() ? (double) millis / count : Math.max(meanMillis(), first == null ? 0 : first.ranMillis);
        }

        /** For ordering. A shape that has never run might be the longest of all. */
        double suspectedMillis() {
            return isKnown() ? expectedMillis() : first == null ? Double.POSITIVE_INFINITY : first.ranMillis;
        }
    }

    OfShape of(ScheduledQuery query) {
        return shapes.computeIfAbsent(query.demand.shape(), shape -> new OfShape());
    }

    int finished() {
        return finished;
    }

    long finishedMillis() {
        return finishedMillis;
    }

    double meanSlotMillis() {
        return finished == 0 ? 0 : (double) finishedSlotMillis / finished;
    }

    double meanMillis() {
        return finished == 0 ? 0 : (double) finishedMillis / finished;
    }
}
