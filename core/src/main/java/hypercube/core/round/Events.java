package hypercube.core.round;

import hypercube.core.report.BlockReport;
import java.util.ArrayList;
import java.util.List;

/** What befell a round, for its report. */
final class Events {
    private static final int MOST = 1000;

    private final Placement.Cluster cluster;
    private final List<BlockReport.Event> events = new ArrayList<>();

    Events(Placement.Cluster cluster) {
        this.cluster = cluster;
    }

    void note(String what) {
        if (events.size() < MOST) {
            events.add(new BlockReport.Event(cluster.millis(), what));
        }
    }

    List<BlockReport.Event> all() {
        return List.copyOf(events);
    }
}
