package hypercube.cluster.daemon;

import hypercube.cluster.report.LogSegment;
import hypercube.cluster.report.NodeStatusClient;
import hypercube.cluster.spec.Machine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Another coordinator's finished segments, which its supervisor serves even while its journal may not start. */
record RemoteJournal(NodeStatusClient statusClient, Machine machine) implements JournalRepair.Source {
    @Override
    public List<LogSegment> segments() throws IOException {
        return statusClient.segments(machine);
    }

    @Override
    public void copy(LogSegment segment, Path target) throws IOException {
        statusClient.download(machine, segment, target);
    }
}
