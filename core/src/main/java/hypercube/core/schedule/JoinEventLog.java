package hypercube.core.schedule;

import hypercube.core.report.JoinReport;
import java.util.ArrayList;
import java.util.List;

/** Records the notable events of a round, such as lost executors, for its report. */
final class JoinEventLog {
    private static final int MOST = 1000;

    private final JoinStageScheduler.ClusterView cluster;
    private final List<JoinReport.Event> events = new ArrayList<>();

    JoinEventLog(JoinStageScheduler.ClusterView cluster) {
        this.cluster = cluster;
    }

    void note(String what) {
        if (events.size() < MOST) {
            events.add(new JoinReport.Event(cluster.millis(), what));
        }
    }

    List<JoinReport.Event> all() {
        return List.copyOf(events);
    }
}
