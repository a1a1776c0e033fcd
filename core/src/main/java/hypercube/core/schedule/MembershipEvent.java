package hypercube.core.schedule;

/**
 * A change in the executors of a driver. An executor joins once, may be slow and recover any number of times, and is
 * lost at most once. Its id is never used again.
 */
public sealed interface MembershipEvent {
    String executor();

    /** The executor has registered. It may take a moment longer to accept its first task. */
    record Joined(String executor, String host, int cores) implements MembershipEvent {}

    /** The executor is gone, with whatever it held in memory and on its scratch disk. */
    record Lost(String executor) implements MembershipEvent {}

    /** The executor is alive, but has fallen so far behind the others that work should avoid it. */
    record Slow(String executor) implements MembershipEvent {}

    /** A slow executor may be given work again. */
    record Recovered(String executor) implements MembershipEvent {}
}
