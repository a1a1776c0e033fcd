package hypercube.core.tile;

import java.security.SecureRandom;

/** Two unrelated, one-to-one scramblings of a word. */
public final class WordHash {
    private static final long SECRET = new SecureRandom().nextLong();

    private WordHash() {}

    /** For routing and sketches. */
    public static long route(long word) {
        long hash = word + 0x9E3779B97F4A7C15L;
        hash = (hash ^ hash >>> 30) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ hash >>> 27) * 0x94D049BB133111EBL;
        return hash ^ hash >>> 31;
    }

    /** For indexes, whose keys were all routed alike and so are no longer uniform under {@link #route}. */
    public static long index(long word) {
        long hash = (word ^ word >>> 33) * 0xFF51AFD7ED558CCDL;
        return (hash ^ hash >>> 33) * 0xC4CEB9FE1A85EC53L;
    }

    /**
     * Where a search begins in a hash table of {@code count} slots. The two scramblings are easy to undo, so keys can be
     * made that all meet under them. This one differs in each process, and nothing but speed may depend on it.
     */
    public static int slot(long hash, int count) {
        return range(index(hash + SECRET), count);
    }

    /** Which of {@code count} equal ranges holds the hash. */
    public static int range(long hash, int count) {
        return (int) ((hash >>> 32) * count >>> 32);
    }
}
