package hypercube.cluster.spec;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;

/**
 * A whole cluster, as its file describes it.
 *
 * @param draining the storage machines whose blocks are to be copied to others
 * @param scratch empty if the file does not say
 * @param secrets empty if the operator has switched security off
 * @param patience how long a machine may be silent before its work moves; every time-out derives from it
 * @param sparkSettings laid over our own, as are {@code hadoopSettings}
 */
public record ClusterSpec(
        List<Machine> machines,
        Racks racks,
        Map<DaemonRole, List<Machine>> roles,
        List<Machine> draining,
        Map<Port, Integer> ports,
        Path data,
        Optional<Path> scratch,
        Optional<SecretsFolder> secrets,
        Duration patience,
        Sizes sizes,
        Map<String, String> sparkSettings,
        Map<String, String> hadoopSettings) {

    /** What the operator has fixed. Each machine works out the rest from its own hardware. */
    public record Sizes(
            Optional<Integer> workerCores,
            Optional<Integer> workerMebibytes,
            Optional<Integer> gatewayMebibytes,
            Optional<Integer> namenodeMebibytes) {}

    public Machine machine(String name) {
        return machines.stream()
                .filter(machine -> machine.name().equals(name))
                .findAny()
                .orElseThrow(() -> ClusterUsageException.of(
                        "there is no machine '%s'; the cluster has %s to %s",
                        name, machines.get(0), machines.get(machines.size() - 1)));
    }

    public List<Machine> with(DaemonRole role) {
        return roles.getOrDefault(role, List.of());
    }

    /** The machines that may store blocks. */
    public List<Machine> storing() {
        return with(DaemonRole.DATANODE).stream()
                .filter(machine -> !draining.contains(machine))
                .toList();
    }

    /** The daemons that the machine's supervisor keeps running. */
    public List<DaemonRole> rolesOf(Machine machine) {
        return Arrays.stream(DaemonRole.values())
                .filter(role -> with(role).contains(machine))
                .toList();
    }

    /** By each machine's address. It is empty if the cluster has no racks. */
    public Map<String, String> racksByHost() {
        return machines.stream()
                .filter(machine -> racks.of(machine) != null)
                .collect(Collectors.toMap(Machine::address, racks::of, (one, other) -> one));
    }

    public int port(Port port) {
        return ports.get(port);
    }

    /** As {@code host:port}. */
    public String endpoint(Machine machine, Port port) {
        return machine.address() + ":" + port(port);
    }

    /** As {@code host:port,host:port}. */
    public String endpoints(DaemonRole role, Port port) {
        return with(role).stream().map(machine -> endpoint(machine, port)).collect(Collectors.joining(","));
    }

    /** One Spark Connect URL for each gateway, without credentials. */
    public List<String> gatewayUrls() {
        var options = secrets.isPresent() ? "/;use_ssl=true" : "";
        return with(DaemonRole.GATEWAY).stream()
                .map(machine -> "sc://" + endpoint(machine, Port.GATEWAY) + options)
                .toList();
    }

    public MachineFolders folders(Machine machine) {
        return new MachineFolders(
                data.resolve(machine.name()), scratch.orElse(data).resolve(machine.name()));
    }

    /** Empty unless the cluster is secure. */
    public Optional<SSLContext> tls() {
        return secrets.map(SecretsFolder::tls);
    }

    /** How often to look at something that is about to change. A large cluster asks its few leaders less often, above all over TLS. */
    public Duration pollInterval() {
        return Duration.ofMillis(250 + (secrets.isPresent() ? 8L : 3L) * machines.size());
    }
}
