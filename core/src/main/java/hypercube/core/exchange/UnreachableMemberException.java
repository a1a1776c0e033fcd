package hypercube.core.exchange;

/** A message could not be delivered by any route. */
public final class UnreachableMemberException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private final int suspect;

    UnreachableMemberException(int sender, int receiver, int suspect, Throwable cause) {
        super("Member %d cannot reach member %d".formatted(sender, receiver), cause);
        this.suspect = suspect;
    }

    /** The end of the link that the others had better do without. */
    public int suspect() {
        return suspect;
    }
}
