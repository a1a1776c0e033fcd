package hypercube.core.exchange;

import java.util.stream.IntStream;

/**
 * The routes among the members of an exchange. Few members all talk to each other. Many stand in a square, and a frame
 * goes along its sender's row and then along its receiver's column, so that each member has about 2√n peers in place of n.
 * This is the two-level exchange of Lambada (Müller, Marroquín and Alonso, 2020).
 *
 * <p>The routes to one member form a tree of two levels, with that member as its root.
 *
 * @param width of a row. With 1 there is a single column, and nothing is relayed
 * @param hasShortcuts whether a member that has much for another sends it directly. See journal/decisions/relaying.md
 */
public record RelayGrid(int members, int width, boolean hasShortcuts) {
    /** A connection for each pair has held among 250 members, and broken a network among 500. */
    private static final int MOST_MEMBERS_WITH_SHORTCUTS = 256;

    /** @param mostDirectMembers with 0 there are no shortcuts either, as in the largest clusters */
    public static RelayGrid of(int members, int mostDirectMembers) {
        int width = members <= mostDirectMembers ? 1 : (int) Math.ceil(Math.sqrt(members));
        return new RelayGrid(members, width, mostDirectMembers > 0 && members <= MOST_MEMBERS_WITH_SHORTCUTS);
    }

    public boolean isRelayed() {
        return width > 1;
    }

    /** Whether each member sends straight to every other, in a step that deals out so many bytes evenly. */
    public boolean linksAllPairsFor(long bytes) {
        return !isRelayed() || hasShortcuts && bytes / members / members >= StepInbox.SHORTCUT_BYTES;
    }

    /** Where the last row is short, the one above stands in. */
    public int nextHop(int from, int to) {
        if (shareAColumn(from, to)) {
            return to;
        }
        int relay = from - from % width + to % width;
        return relay < members ? relay : relay - width;
    }

    /** Whatever travels along a column is on its last hop. */
    boolean shareAColumn(int one, int other) {
        return one % width == other % width;
    }

    /** Those whose next hop towards the root is this member. */
    int[] children(int member, int root) {
        return IntStream.range(0, shareAColumn(member, root) ? members : 0)
                .filter(child -> child != root && nextHop(child, root) == member)
                .toArray();
    }

    /** The members that could carry a link's messages in its place. Those that need no new connection come first. */
    IntStream detours(int from, int to) {
        int[] others = IntStream.range(1, members)
                .map(turn -> (from + turn) % members)
                .filter(other -> other != to)
                .toArray();
        var near = IntStream.of(others).filter(other -> arePeers(from, other) && arePeers(other, to));
        return IntStream.concat(near, IntStream.of(others)).distinct();
    }

    private boolean arePeers(int one, int other) {
        return shareAColumn(one, other) || one / width == other / width;
    }
}
