package hypercube.core.exchange;

/**
 * The routes among the members of an exchange. Few members all talk to each other. Many stand in a square, and a frame
 * goes along its sender's row and then along its receiver's column, so that each member has about 2√n peers in place of n.
 * This is the two-level exchange of Lambada (Müller, Marroquín and Alonso, 2020).
 *
 * @param width of a row. With 1 there is a single column, and nothing is relayed
 */
public record RelayGrid(int members, int width) {
    /** Up to so many, lasting connections between all pairs cost less than sending every byte twice. */
    private static final int MOST_DIRECT_MEMBERS = 256;

    public static RelayGrid of(int members) {
        return new RelayGrid(members, members <= MOST_DIRECT_MEMBERS ? 1 : (int) Math.ceil(Math.sqrt(members)));
    }

    /** A pair's frames all take the same route, and so stay in order. Where the last row is short, the one above stands in. */
    int nextHop(int from, int to) {
        if (shareAColumn(from, to)) {
            return to;
        }
        int relay = from - from % width + to % width;
        return relay < members ? relay : relay - width;
    }

    /** How many times a byte crosses the network. */
    int hops(int from, int to) {
        return from == to ? 0 : nextHop(from, to) == to ? 1 : 2;
    }

    /** Whatever travels along a column is on its last hop. */
    boolean shareAColumn(int one, int other) {
        return one % width == other % width;
    }
}
