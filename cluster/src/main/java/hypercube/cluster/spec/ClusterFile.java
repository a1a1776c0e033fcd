package hypercube.cluster.spec;

import hypercube.core.error.CodedException;
import hypercube.store.disk.LocationParser;
import hypercube.store.disk.StoreDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Reads the one file that describes a cluster, and refuses a cluster that could not survive the loss of any one
 * machine.
 */
public final class ClusterFile {
    private final ClusterFileEntries entries;
    private final Path folder;
    private final Map<String, Machine> machines = new LinkedHashMap<>();

    private ClusterFile(String text, Path folder) {
        this.entries = new ClusterFileEntries(text);
        this.folder = folder;
    }

    public static ClusterSpec read(Path file) {
        try {
            return parse(Files.readString(file), file.toRealPath().getParent());
        } catch (IOException unreadable) {
            throw ClusterUsageException.of("cannot read the cluster file: %s", unreadable);
        } catch (CodedException wrong) {
            throw ClusterUsageException.of("%s: %s", file, wrong.reason());
        }
    }

    /** Where, in a cluster file's folder, an embedded store lies until the cluster has all of it. */
    public static Path storeToTakeOver(Path folder) {
        return folder.toAbsolutePath().resolve("store" + StoreDisk.MOVING_SUFFIX);
    }

    /** Relative paths in {@code text} start from {@code folder}. */
    public static ClusterSpec parse(String text, Path folder) {
        return new ClusterFile(text, folder).spec();
    }

    private ClusterSpec spec() {
        readMachines();
        var data = path("data").orElse(Path.of("/var/lib/hypercube"));
        var secrets = path("secrets").orElse(folder.resolve("secrets"));
        var racks = entries.take("racks", text -> Racks.parse(text).covering(machines.keySet()))
                .orElse(Racks.NONE);
        var roles = roles(racks);
        var spec = new ClusterSpec(
                List.copyOf(machines.values()),
                racks,
                roles,
                draining(roles.get(DaemonRole.DATANODE)),
                ports(),
                data,
                path("scratch"),
                entries.take("secure", ClusterFileEntries::truth).orElse(true)
                        ? Optional.of(new SecretsFolder(secrets))
                        : Optional.empty(),
                Duration.ofSeconds(entries.take("patience.seconds", ClusterFileEntries.between(4, 600))
                        .orElse(10)),
                new ClusterSpec.Sizes(
                        entries.take("worker.cores", ClusterFileEntries.between(1, 4096)),
                        entries.take("worker.memory", ClusterFileEntries::heapMebibytes),
                        entries.take("gateway.memory", ClusterFileEntries::heapMebibytes),
                        entries.take("namenode.memory", ClusterFileEntries::heapMebibytes)),
                sparkSettings(),
                hadoopSettings());
        entries.requireAllTaken();
        return spec;
    }

    private void readMachines() {
        var names = entries.take("machines", HostNameRanges::expand).orElse(List.of());
        if (names.size() < 3) {
            throw ClusterUsageException.of("machines: name at least 3, as in 'machines = host[1-16]'");
        }
        var addresses = entries.take("addresses", HostNameRanges::expand).orElse(names);
        if (addresses.size() != names.size()) {
            throw ClusterUsageException.of("addresses: there are %d for %d machines", addresses.size(), names.size());
        }
        for (int i = 0; i < names.size(); i++) {
            machines.put(names.get(i), new Machine(names.get(i), addresses.get(i)));
        }
    }

    /** By default the gateway that clients try first is apart from NameNodes and masters: its loss needs no election. */
    private Map<DaemonRole, List<Machine>> roles(Racks racks) {
        var all = List.copyOf(machines.values());
        var spread = racks.firstOfEach(all);
        var coordinators = entries.take("coordinators", atLeast(3))
                .orElse(List.copyOf((spread.size() < 3 ? all : spread).subList(0, 3)));
        if (coordinators.size() % 2 == 0 || coordinators.size() > 7) {
            throw ClusterUsageException.of("coordinators: name 3, 5 or 7, not %d", coordinators.size());
        }
        var namenodes = entries.take("namenodes", atLeast(2)).orElse(coordinators.subList(0, 2));
        var workers = entries.take("workers", atLeast(2)).orElse(all);
        return Map.of(
                DaemonRole.ZOOKEEPER, coordinators,
                DaemonRole.JOURNAL, coordinators,
                DaemonRole.NAMENODE, namenodes,
                DaemonRole.FAILOVER, namenodes,
                DaemonRole.MASTER, entries.take("masters", atLeast(2)).orElse(coordinators.subList(0, 2)),
                DaemonRole.GATEWAY,
                        entries.take("gateways", atLeast(2)).orElse(List.of(coordinators.get(2), coordinators.get(0))),
                DaemonRole.WORKER, workers,
                DaemonRole.DATANODE, entries.take("storage", atLeast(3)).orElse(workers.size() < 3 ? all : workers));
    }

    private List<Machine> draining(List<Machine> storage) {
        List<Machine> named = entries.take("draining", atLeast(0)).orElse(List.of());
        List<Machine> draining = storage.stream().filter(named::contains).toList();
        if (storage.size() - draining.size() < 3) {
            throw ClusterUsageException.of("draining: at least 3 storage machines must stay, one for each copy");
        }
        return draining;
    }

    private Function<String, List<Machine>> atLeast(int least) {
        return text -> {
            var names = HostNameRanges.expand(text);
            if (names.size() < least) {
                throw ClusterUsageException.of("name at least %d machines, so that one may be lost", least);
            }
            return names.stream().map(this::machine).toList();
        };
    }

    private Machine machine(String name) {
        if (!machines.containsKey(name)) {
            throw ClusterUsageException.of("%s is not one of the machines", name);
        }
        return machines.get(name);
    }

    private Map<Port, Integer> ports() {
        var ports = new EnumMap<Port, Integer>(Port.class);
        var users = new HashMap<Integer, Port>();
        for (var port : Port.values()) {
            int number = entries.take(port.setting(), ClusterFileEntries.between(1024, 65535))
                    .orElse(port.usual());
            var other = users.put(number, port);
            if (other != null) {
                throw ClusterUsageException.of("%s and %s are both %d", other.setting(), port.setting(), number);
            }
            ports.put(port, number);
        }
        return Map.copyOf(ports);
    }

    /** A store that no gateway could use is refused here, before any is started. */
    private Map<String, String> sparkSettings() {
        var settings = entries.takeAll("spark.");
        Optional.ofNullable(settings.get("spark.hypercube.store")).ifPresent(LocationParser::writable);
        return settings;
    }

    private Map<String, String> hadoopSettings() {
        var settings = new HashMap<String, String>();
        Stream.of("dfs.", "fs.", "ha.", "hadoop.", "ipc.").forEach(prefix -> settings.putAll(entries.takeAll(prefix)));
        return Map.copyOf(settings);
    }

    private Optional<Path> path(String key) {
        return entries.take(key, text -> LocationParser.absolute(folder.resolve(LocationParser.local(text))));
    }
}
