package hypercube.cluster.report;

import java.util.regex.Pattern;

/** How a NameNode's health says that DataNodes are missing. Supervisors of earlier builds use the same words. */
public final class HeardDataNodes {
    private static final Pattern WORDS = Pattern.compile("it hears (\\d+) of \\d+ DataNodes");

    private HeardDataNodes() {}

    public static String text(int heard, int expected) {
        return "it hears " + heard + " of " + expected + " DataNodes";
    }

    /** This is false for a NameNode that misses none. */
    static boolean atMost(DaemonHealth namenode, long datanodes) {
        var words = WORDS.matcher(namenode.detail());
        return words.find() && Long.parseLong(words.group(1)) <= datanodes;
    }
}
