package hypercube.gateway.topology;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The rack of each host, from a file that the machine's supervisor keeps up to date as machines are added. It is read
 * again when it has changed. Any thread may ask.
 */
public final class RackTable {
    /** The system property that names the file. It is not set in a cluster without racks. */
    public static final String PROPERTY = "hypercube.racks";

    private final Optional<Path> file;
    private String seen = "";
    private Map<String, String> racks = Map.of();

    public RackTable(Optional<Path> file) {
        this.file = file;
    }

    public static RackTable ofThisProcess() {
        return new RackTable(Optional.ofNullable(System.getProperty(PROPERTY)).map(Path::of));
    }

    /** Replaces the file at once, unless it says the same. */
    public static void write(Path file, Map<String, String> racksByHost) throws IOException {
        String text = new TreeMap<>(racksByHost)
                .entrySet().stream()
                        .map(entry -> entry.getKey() + " " + entry.getValue() + "\n")
                        .collect(Collectors.joining());
        if (!Files.exists(file) || !new String(Files.readAllBytes(file)).equals(text)) {
            Path draft = Files.createDirectories(file.getParent()).resolve(file.getFileName() + ".new");
            Files.move(Files.writeString(draft, text), file, StandardCopyOption.ATOMIC_MOVE);
        }
    }

    /** @param host as the cluster file has it */
    public Optional<String> rackOf(String host) {
        return Optional.ofNullable(latest().get(host));
    }

    /** A name that is the same for hosts that may be lost together. A host without a rack is alone. */
    public String failureDomainOf(String host) {
        return rackOf(host).map(rack -> "/" + rack).orElse(host);
    }

    /** The same for an IP address. It may have to look up every host that the cluster file gives by name. */
    public String failureDomainAt(String address) {
        Map<String, String> all = latest();
        return failureDomainOf(
                all.containsKey(address)
                        ? address
                        : all.keySet().stream()
                                .filter(host -> hasAddress(host, address))
                                .findAny()
                                .orElse(address));
    }

    private static boolean hasAddress(String host, String address) {
        try {
            return InetAddress.getByName(host).getHostAddress().equals(address);
        } catch (UnknownHostException unknown) {
            return false;
        }
    }

    private synchronized Map<String, String> latest() {
        String now = file.map(Path::toFile)
                .map(table -> table.lastModified() + " " + table.length())
                .orElse(seen);
        if (!now.equals(seen)) {
            try {
                var read = new HashMap<String, String>();
                for (String line : Files.readAllLines(file.orElseThrow())) {
                    String[] words = line.split(" ");
                    if (words.length == 2) {
                        read.put(words[0], words[1]);
                    }
                }
                racks = read;
                seen = now;
            } catch (IOException notWrittenYet) {
                // What was known stays, and the next question tries again.
            }
        }
        return racks;
    }
}
