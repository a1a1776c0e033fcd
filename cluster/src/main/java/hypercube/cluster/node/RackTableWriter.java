package hypercube.cluster.node;

import hypercube.cluster.config.NodeContext;
import hypercube.cluster.spec.ClusterSpec;
import hypercube.gateway.topology.RackTable;
import java.io.IOException;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Keeps this machine's {@link RackTable}. Machines that are added to the cluster file enter it at once. The others stay in
 * the racks that they had when the node started, since that is where its daemons have registered them.
 */
final class RackTableWriter {
    private final NodeContext context;
    private final Supplier<ClusterSpec> latest;
    private final Map<String, String> racks;
    private ClusterSpec written;
    private boolean hasComplained;

    private RackTableWriter(NodeContext context, Supplier<ClusterSpec> latest) {
        this.context = context;
        this.latest = latest;
        this.racks = new HashMap<>(context.spec().racksByHost());
    }

    static void start(NodeContext context, Supplier<ClusterSpec> latest) {
        if (!context.spec().racks().isEmpty()) {
            var writer = new RackTableWriter(context, latest);
            writer.update();
            Executors.newSingleThreadScheduledExecutor().scheduleWithFixedDelay(writer::update, 1, 1, TimeUnit.SECONDS);
        }
    }

    private void update() {
        ClusterSpec spec = latest.get();
        if (spec != written) {
            spec.racksByHost().forEach(racks::putIfAbsent);
            try {
                RackTable.write(context.folders().rackTable(), racks);
                written = spec;
            } catch (IOException full) {
                if (!hasComplained) {
                    System.err.printf(
                            "%s cannot write the table of racks, and keeps trying: %s%n", Instant.now(), full);
                }
            }
            hasComplained = spec != written;
        }
    }
}
