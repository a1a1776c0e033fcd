package hypercube.cluster.report;

import hypercube.cluster.spec.Machine;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.codec.digest.DigestUtils;

/** How a NameNode's health tells of its DataNodes. Supervisors of other builds use the same words. */
public final class HeardDataNodes {
    private static final Pattern WORDS = Pattern.compile("it hears (\\d+) of \\d+ DataNodes");
    private static final Pattern COUNTED = Pattern.compile("with (\\d+) DataNodes");
    private static final String STORING = ", storing on ";

    private HeardDataNodes() {}

    public static String text(int heard, int expected) {
        return "it hears " + heard + " of " + expected + " DataNodes";
    }

    /** The detail of a NameNode that is up. */
    public static String counted(int datanodes) {
        return "with " + datanodes + " DataNodes";
    }

    /** What follows that detail, to say on which machines all the copies are. */
    public static String storingOn(List<Machine> machines) {
        String names = machines.stream().map(Machine::name).sorted().collect(Collectors.joining(" "));
        return "%s%d machines (%.8s)".formatted(STORING, machines.size(), DigestUtils.sha256Hex(names));
    }

    /** False also for a NameNode that is not up, or whose supervisor is of a build that names no machines. */
    static boolean storesOnOthersThan(DaemonHealth namenode, List<Machine> machines) {
        return namenode.detail().contains(STORING) && !namenode.detail().endsWith(storingOn(machines));
    }

    /** This is false for a NameNode that is not up, or whose supervisor is of a build that tells no number. */
    static boolean countsMoreThan(DaemonHealth namenode, long datanodes) {
        var words = COUNTED.matcher(namenode.detail());
        return words.lookingAt() && Long.parseLong(words.group(1)) > datanodes;
    }

    /** This is false for a NameNode that misses none. */
    static boolean atMost(DaemonHealth namenode, long datanodes) {
        var words = WORDS.matcher(namenode.detail());
        return words.find() && Long.parseLong(words.group(1)) <= datanodes;
    }
}
