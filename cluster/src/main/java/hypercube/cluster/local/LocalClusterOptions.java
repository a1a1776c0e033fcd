package hypercube.cluster.local;

import hypercube.cluster.config.MachineResources.Hardware;
import hypercube.cluster.spec.ClusterUsageException;
import hypercube.cluster.spec.HostNameRanges;
import hypercube.cluster.spec.Racks;
import java.io.IOException;
import java.io.StringReader;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * What was asked of a local cluster. What was not stays as it was, or gets a share of this computer.
 *
 * @param racks how many. The machines are dealt to them in turn, so the first three are in different ones
 * @param settings lines for the cluster file
 */
public record LocalClusterOptions(Optional<Integer> machines, Optional<Integer> racks, Map<String, String> settings) {
    private static final int USUAL_MACHINES = 4;
    private static final int MOST_MACHINES = 254;
    private static final int MOST_RACKS = 26;

    /** Real executors run several tasks at once, so a local one does too, however small the computer. */
    private static final int FEWEST_USUAL_CORES = 2;

    /** The cluster file that follows from {@code earlier}, which is empty for a new cluster. */
    String clusterFile(String earlier) throws IOException {
        var properties = new Properties();
        properties.load(new StringReader(earlier));
        var lines = new TreeMap<String, String>();
        properties.stringPropertyNames().forEach(key -> lines.put(key, properties.getProperty(key)));
        if (lines.isEmpty()) {
            lines.putAll(shares(machines.orElse(USUAL_MACHINES)));
        }
        if (machines.isPresent() || earlier.isEmpty()) {
            int count = machines.orElse(USUAL_MACHINES);
            var network = lines.getOrDefault("addresses", freshNetwork()).replaceFirst("\\[.*", "");
            lines.put("machines", "m[1-%d]".formatted(count));
            lines.put("addresses", "%s[1-%d]".formatted(network, count));
        }
        lines.putAll(settings);
        if (!settings.containsKey("racks")) {
            placeInRacks(lines);
        }
        return lines.entrySet().stream()
                .map(line -> line.getKey() + " = " + line.getValue().replace("\\", "\\\\") + "\n")
                .collect(Collectors.joining("", "# A cluster on this computer. See docs/operating/cluster.md.\n", ""));
    }

    public LocalClusterOptions {
        if (machines.filter(count -> count < 3 || count > MOST_MACHINES).isPresent()) {
            throw ClusterUsageException.of(
                    "a local cluster has 3 to %d machines, not %d", MOST_MACHINES, machines.get());
        }
        if (racks.isPresent() && settings.containsKey("racks")) {
            throw ClusterUsageException.of("give either --racks or --set racks=..., not both");
        }
    }

    /** The same, with one more line for the cluster file unless it is among the settings. */
    LocalClusterOptions orSetting(String key, String value) {
        var more = new HashMap<>(settings);
        more.putIfAbsent(key, value);
        return new LocalClusterOptions(machines, racks, more);
    }

    /** Puts each machine that is in no rack into the smallest. */
    private void placeInRacks(Map<String, String> lines) {
        if (racks.isEmpty() && (machines.isEmpty() || !lines.containsKey("racks"))) {
            return;
        }
        List<String> all = HostNameRanges.expand(lines.get("machines"));
        int most = Math.min(all.size(), MOST_RACKS);
        if (racks.filter(count -> count < 2 || count > most).isPresent()) {
            throw ClusterUsageException.of(
                    "%d machines can be in 2 to %d racks, not %d", all.size(), most, racks.get());
        }
        Racks before = racks.isPresent() ? Racks.NONE : Racks.parse(lines.get("racks"));
        List<String> names = racks.map(count -> IntStream.range(0, count)
                        .mapToObj(number -> Character.toString('a' + number))
                        .toList())
                .orElse(before.names());
        var placed = new LinkedHashMap<>(before.byMachine());
        placed.keySet().retainAll(all);
        for (String machine : all) {
            placed.putIfAbsent(
                    machine,
                    Collections.min(names, Comparator.comparing(rack -> Collections.frequency(placed.values(), rack))));
        }
        lines.put("racks", new Racks(placed).toString());
    }

    /** All the cores, and half of the memory for executors. */
    private Map<String, String> shares(int count) {
        var hardware = Hardware.here();
        var asked = settings.getOrDefault("worker.cores", "");
        int cores = asked.matches("[1-9]\\d{0,3}")
                ? Integer.parseInt(asked)
                : Math.max(FEWEST_USUAL_CORES, hardware.cores() / count);
        var lines = new LinkedHashMap<String, String>();
        lines.put("data", "machines");
        // Security gives TLS, tokens and passwords; its cost was not measured. It is off because a local cluster is
        // one person's, on loopback, while a real one has it on. Use --set secure=true on a shared computer. See
        // journal/decisions/guarding-connect.md.
        lines.put("secure", "false");
        lines.put("worker.cores", Integer.toString(cores));
        lines.put("worker.memory", Math.max(512, Math.min(2048 * cores, hardware.mebibytes() / 2 / count)) + "m");
        lines.put("gateway.memory", Math.max(1024, Math.min(4096, hardware.mebibytes() / 12)) + "m");
        lines.put("namenode.memory", "1g");
        return lines;
    }

    /** One of 50,000 loopback networks, so that clusters on one computer can all use the usual ports. */
    private static String freshNetwork() {
        var random = ThreadLocalRandom.current();
        return "127.%d.%d.".formatted(random.nextInt(32, 232), random.nextInt(1, 251));
    }
}
