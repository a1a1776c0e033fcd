package hypercube.core.stats;

import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.List;

/** A Bloom filter over the keys of one variable. A key's four bits share a word, so a probe is one memory access. */
public final class KeyFilter implements Serializable {
    private static final long serialVersionUID = 1;

    private final long[] words;

    KeyFilter(Iterable<int[]> fingerprints, int wordCount) {
        words = new long[wordCount];
        for (int[] some : fingerprints) {
            for (int fingerprint : some) {
                add(fingerprint);
            }
        }
    }

    /** A filter for about so many keys. If that would take too many bytes, it lets more of the others through. */
    public static KeyFilter empty(double keys, long mostBytes) {
        return new KeyFilter(List.of(), 1 + (int) Math.min(Math.min(keys / 4, 1 << 30), mostBytes / Long.BYTES));
    }

    public void addAll(long[] keys, int count) {
        for (int i = 0; i < count; i++) {
            add(fingerprint(keys[i]));
        }
    }

    /** Four keys to a word are enough for a large set. A small one gets more, since every false match is a row shipped. */
    static int wordsFor(double keys, double probedRows) {
        return (int) Math.max(1, Math.min(8 * keys, Math.max(keys / 4, probedRows / 2000)));
    }

    static int fingerprint(long key) {
        return (int) (WordHash.index(key) >>> 32);
    }

    public long bytes() {
        return (long) Long.BYTES * words.length;
    }

    boolean mayHold(long key) {
        return missing(key) == 0;
    }

    /** The rows among {@code live} whose key may be in the set. */
    public long[] keep(long[] keys, long[] live) {
        long[] kept = new long[live.length];
        for (int at = 0; at < live.length; at++) {
            long dropped = 0;
            for (long rest = live[at]; rest != 0; rest &= rest - 1) {
                int bit = Long.numberOfTrailingZeros(rest);
                long missing = missing(keys[at * 64 + bit]);
                dropped |= (missing | -missing) >>> 63 << bit;
            }
            kept[at] = live[at] & ~dropped;
        }
        return kept;
    }

    /** Replaces each key by 0 if it may be in the set, and otherwise by another word. */
    public void judge(long[] keys, int count) {
        for (int i = 0; i < count; i++) {
            keys[i] = missing(keys[i]);
        }
    }

    private void add(int fingerprint) {
        words[word(fingerprint)] |= bits(fingerprint);
    }

    private long missing(long key) {
        int fingerprint = fingerprint(key);
        return bits(fingerprint) & ~words[word(fingerprint)];
    }

    private int word(int fingerprint) {
        return WordHash.range((long) fingerprint << 32, words.length);
    }

    private static long bits(int fingerprint) {
        long spread = fingerprint * 0x9E3779B97F4A7C15L;
        return 1L << (spread >>> 58) | 1L << (spread >>> 52) | 1L << (spread >>> 46) | 1L << (spread >>> 40);
    }
}
