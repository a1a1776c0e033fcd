package hypercube.cluster.report;

import hypercube.cluster.spec.ClusterSpec;
import hypercube.cluster.spec.DaemonRole;
import hypercube.cluster.spec.Machine;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Who is up and who leads. {@code reports} lacks the machines of which nothing is known. */
public record ClusterStatus(ClusterSpec spec, Map<Machine, NodeReport> reports) {
    /** Why a DataNode waits that has been part of a file system. */
    public static final String BLOCKS_WITHOUT_NAMENODE = "it keeps its blocks until a NameNode runs";

    private static final String COMMAND = "`hypercube cluster ";
    private static final DaemonHealth UNKNOWN =
            DaemonHealth.of(DaemonHealth.State.SILENT, "its supervisor does not answer");
    private static final Pattern LAYOUT = Pattern.compile("layout of version (\\d+), (\\d+) bytes");
    private static final int MOST_PROBLEMS_SHOWN = 12;

    /** Whether files can be written. */
    public boolean storageReady() {
        return count(DaemonRole.NAMENODE, health -> health.leader() && health.serves()) > 0
                && count(DaemonRole.DATANODE, DaemonHealth::serves) >= 2;
    }

    /** Whether a file that is written gets all of its copies. */
    public boolean storageWhole() {
        return storageReady()
                && count(DaemonRole.DATANODE, DaemonHealth::serves)
                        >= spec.with(DaemonRole.DATANODE).size();
    }

    /** Whether loads and queries can run. */
    public boolean ready() {
        return takesCalls() && !storeIsDamaged();
    }

    /** The active gateway says so. Only an operator can mend that, so there is nothing to wait for. */
    public boolean storeIsDamaged() {
        return count(DaemonRole.GATEWAY, health -> health.leader() && health.state() == DaemonHealth.State.MENDING) > 0;
    }

    /** Whether all the daemons serve that a query or a restore needs. */
    public boolean takesCalls() {
        return storageReady()
                && count(DaemonRole.MASTER, health -> health.leader() && health.serves()) > 0
                && count(DaemonRole.WORKER, DaemonHealth::serves) > 0
                && count(DaemonRole.GATEWAY, health -> health.leader() && health.serves()) > 0;
    }

    /** Whether every daemon is up and all data has all of its copies, so that any one machine may be lost. */
    public boolean whole() {
        return ready() && problems().isEmpty();
    }

    public ClusterStatus requireWhole() {
        if (!whole()) {
            throw new CodedException(
                    ErrorCode.CLUSTER_NOT_READY,
                    "the cluster is not whole, so take no machine away: " + firstProblems());
        }
        return this;
    }

    /** Those that name a command come first, since the others may only follow from them. */
    public List<String> problems() {
        var problems = new ArrayList<String>();
        for (var machine : spec.machines()) {
            var report = reports.get(machine);
            if (report == null
                    || report.daemons().isEmpty() && !spec.rolesOf(machine).isEmpty()) {
                problems.add(machine + (report == null ? " is down or out of reach" : "'s supervisor does not answer"));
                continue;
            }
            report.crashLoops().forEach(loop -> problems.add(machine + " " + loop.text()));
            report.daemons().forEach((role, health) -> {
                if (health.state() != DaemonHealth.State.UP && !keepsDying(report, role)) {
                    problems.add("%s %s is %s: %s".formatted(machine, role, health.state(), health.detail()));
                }
            });
        }
        if (!problems.isEmpty() && leaderHasYetToMissADataNode()) {
            problems.add(
                    "the copies on DataNodes that are not up are in doubt, since no leading NameNode has missed them yet");
        } else if (problems.isEmpty() && leaderStoresElsewhere()) {
            problems.add("the leading NameNode does not yet store the blocks on the machines that this cluster file"
                    + " names; the coordinators need the same file");
        } else if (problems.isEmpty() && leaderCountsOnARetiredDataNode()) {
            problems.add("copies are in doubt, since the leading NameNode counts on a DataNode that no machine of the"
                    + " cluster file runs; if a machine has left the file, stop its node");
        }
        if (looksNew()) {
            problems.add("no coordinator has a file system. If this is a new cluster, run " + COMMAND + "format` once");
        }
        if (unreadableBlocks() > 0) {
            problems.add(
                    0,
                    "some data cannot be read: %d blocks have no intact copy on a machine that is up. Bring back the machines that are down"
                            .formatted(unreadableBlocks()));
        }
        problems.sort(Comparator.comparing(problem -> !problem.contains(COMMAND)));
        return problems;
    }

    /** What makes the loss of a rack costlier than it should be. None of it keeps the cluster from being whole. */
    public List<String> warnings() {
        var warnings = new ArrayList<>(new RackWarnings(spec).all());
        reports.forEach((machine, report) -> {
            if (health(report, DaemonRole.NAMENODE).detail().contains(BlockNews.OTHER_RACKS)) {
                warnings.add("blocks are not yet spread over the cluster file's racks; restart %s's node"
                        .formatted(machine));
            }
        });
        return warnings;
    }

    /** As the leading NameNode counts them. Without one, nothing is known. */
    private long unreadableBlocks() {
        return reports.values().stream()
                .mapToLong(report -> BlockNews.unreadableIn(health(report, DaemonRole.NAMENODE)))
                .max()
                .orElse(0);
    }

    /** One empty disk proves nothing, and a machine that does not answer may have the data. */
    private boolean looksNew() {
        Predicate<DaemonHealth> waits = health -> health.state() == DaemonHealth.State.WAITING;
        return Stream.of(DaemonRole.JOURNAL, DaemonRole.NAMENODE)
                        .allMatch(role -> count(role, waits) == spec.with(role).size())
                && reports.values().stream().noneMatch(NodeReport::formatted)
                && count(DaemonRole.DATANODE, health -> health.detail().equals(BLOCKS_WITHOUT_NAMENODE)) == 0;
    }

    /** A drain is believed only of a leader that names its machines. */
    private boolean leaderStoresElsewhere() {
        String named = HeardDataNodes.storingOn(spec.storing());
        Predicate<DaemonHealth> differs = spec.draining().isEmpty()
                ? health -> HeardDataNodes.storesOnOthersThan(health, spec.storing())
                : health -> !health.detail().endsWith(named);
        return count(DaemonRole.NAMENODE, health -> health.leader() && differs.test(health)) > 0;
    }

    /** A NameNode notices silence only after some seconds, and until then counts every copy as present. */
    private boolean leaderHasYetToMissADataNode() {
        long up = count(DaemonRole.DATANODE, DaemonHealth::serves);
        return up < spec.with(DaemonRole.DATANODE).size()
                && count(DaemonRole.NAMENODE, health -> health.leader() && HeardDataNodes.atMost(health, up)) == 0;
    }

    /** Nothing else shows a DataNode that the cluster file has ceased to name, until the NameNode notices its silence. */
    private boolean leaderCountsOnARetiredDataNode() {
        long supervised = reports.values().stream()
                .filter(report -> report.daemons().containsKey(DaemonRole.DATANODE))
                .count();
        return count(
                        DaemonRole.NAMENODE,
                        health -> health.leader() && HeardDataNodes.countsMoreThan(health, supervised))
                > 0;
    }

    /** The crash loops that have had another death since {@code earlier}, in words. */
    public List<String> crashLoopsSince(ClusterStatus earlier) {
        var loops = new ArrayList<String>();
        reports.forEach((machine, report) -> {
            var before = earlier.reports.get(machine);
            report.crashLoops().stream()
                    .filter(loop -> before != null && !before.crashLoops().contains(loop))
                    .forEach(loop -> loops.add(machine + " " + loop.text()));
        });
        return loops;
    }

    /** On one line. */
    public String firstProblems() {
        var problems = problems();
        var first = problems.stream().limit(3).collect(Collectors.joining("; "));
        return problems.size() > 3 ? first + "; and " + (problems.size() - 3) + " more" : first;
    }

    public Map<String, Object> fields() {
        var processes = new ArrayList<Map<String, Object>>();
        reports.forEach((machine, report) -> report.processes().forEach(process -> {
            var health = health(report, process.role());
            var fields = new LinkedHashMap<String, Object>();
            fields.put("machine", machine.name());
            fields.put("role", process.role().toString());
            fields.put("pid", process.pid());
            fields.put("dir", process.dir());
            fields.put("address", machine.address());
            Optional.ofNullable(spec.racks().of(machine)).ifPresent(rack -> fields.put("rack", rack));
            fields.put("state", health.state().toString());
            fields.put("leader", health.leader());
            processes.add(fields);
        }));
        var fields = new LinkedHashMap<String, Object>();
        fields.put("ready", ready());
        fields.put("whole", whole());
        fields.put("gateways", spec.gatewayUrls());
        layout().ifPresent(layout -> fields.put("layout", layout));
        fields.put("problems", problems());
        fields.put("warnings", warnings());
        fields.put("unreadable_blocks", unreadableBlocks());
        fields.put("processes", processes);
        return fields;
    }

    public String text() {
        var lines = new ArrayList<String>();
        lines.add("%s: %d of %d machines are up."
                .formatted(verdict(), reports.size(), spec.machines().size()));
        lines.add("");
        lines.add("%-10s %9s  %s".formatted("role", "up", "leader"));
        for (var role : DaemonRole.values()) {
            if (!spec.with(role).isEmpty()) {
                var up = count(role, DaemonHealth::serves) + "/"
                        + spec.with(role).size();
                lines.add("%-10s %9s  %s".formatted(role, up, leaders(role)).stripTrailing());
            }
        }
        lines.add("%-10s %9d".formatted(DaemonRole.EXECUTOR, executors()));
        lines.add("");
        lines.add("Gateways: " + String.join("  ", spec.gatewayUrls()));
        if (!spec.racks().isEmpty()) {
            lines.add("Racks: "
                    + spec.racks().names().stream().map(this::describeRack).collect(Collectors.joining("  ")));
        }
        warnings().forEach(warning -> lines.add("Warning: " + warning));
        var problems = problems();
        problems.stream().limit(MOST_PROBLEMS_SHOWN).forEach(problem -> lines.add("! " + problem));
        if (problems.size() > MOST_PROBLEMS_SHOWN) {
            lines.add("! and %d more; --json lists them all".formatted(problems.size() - MOST_PROBLEMS_SHOWN));
        }
        return String.join("\n", lines);
    }

    /** The standing layout, which the active gateway tells of in its detail. */
    private Optional<Map<String, Long>> layout() {
        return reports.values().stream()
                .map(report -> LAYOUT.matcher(health(report, DaemonRole.GATEWAY).detail()))
                .filter(Matcher::matches)
                .map(told -> Map.of("version", Long.valueOf(told.group(1)), "bytes", Long.valueOf(told.group(2))))
                .findFirst();
    }

    private String describeRack(String rack) {
        List<Machine> own = spec.machines().stream()
                .filter(machine -> rack.equals(spec.racks().of(machine)))
                .toList();
        return "%s %d/%d"
                .formatted(rack, own.stream().filter(reports::containsKey).count(), own.size());
    }

    private String verdict() {
        return whole() ? "Ready" : ready() ? "Ready, but not whole" : "Not ready";
    }

    private String leaders(DaemonRole role) {
        return reports.entrySet().stream()
                .filter(entry -> health(entry.getValue(), role).leader())
                .map(entry ->
                        (entry.getKey() + " " + health(entry.getValue(), role).detail()).strip())
                .collect(Collectors.joining(", "));
    }

    private long executors() {
        return reports.values().stream()
                .flatMap(report -> report.processes().stream())
                .filter(process -> process.role() == DaemonRole.EXECUTOR)
                .count();
    }

    private long count(DaemonRole role, Predicate<DaemonHealth> condition) {
        return reports.values().stream()
                .filter(report -> condition.test(health(report, role)) && !keepsDying(report, role))
                .count();
    }

    /** Such a daemon is not counted on, even at a moment when it answers. */
    private static boolean keepsDying(NodeReport report, DaemonRole role) {
        return report.crashLoops().stream().anyMatch(loop -> loop.disables() == role);
    }

    private static DaemonHealth health(NodeReport report, DaemonRole role) {
        boolean unsupervised = role == DaemonRole.NODE || role == DaemonRole.EXECUTOR;
        return report.daemons()
                .getOrDefault(role, unsupervised && !report.daemons().isEmpty() ? DaemonHealth.UP : UNKNOWN);
    }
}
