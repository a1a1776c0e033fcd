package hypercube.cluster.spec;

/** One machine: its name in the cluster file, and the host name or IPv4 address on which it listens. */
public record Machine(String name, String address) {
    @Override
    public String toString() {
        return name;
    }
}
