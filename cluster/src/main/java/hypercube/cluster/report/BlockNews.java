package hypercube.cluster.report;

import java.util.regex.Pattern;

/** How a NameNode's health tells of its blocks, in the words by which a {@link ClusterStatus} knows them. */
public final class BlockNews {
    /** The cluster file has other racks than when the NameNode's node started. */
    public static final String OTHER_RACKS = ", not yet by the cluster file's racks";

    private static final Pattern UNREADABLE = Pattern.compile("(\\d+) blocks cannot be read");

    private BlockNews() {}

    public static String unreadable(long blocks) {
        return blocks + " blocks cannot be read";
    }

    static long unreadableIn(DaemonHealth namenode) {
        var words = UNREADABLE.matcher(namenode.detail());
        return words.find() ? Long.parseLong(words.group(1)) : 0;
    }
}
