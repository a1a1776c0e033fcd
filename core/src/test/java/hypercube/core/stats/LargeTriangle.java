package hypercube.core.stats;

import hypercube.core.query.Atom;
import hypercube.core.query.JoinQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** A triangle over billions of transfers, with the statistics that the reference tables would give, made without their rows. */
public record LargeTriangle(JoinQuery query, List<AtomStatistics> profiles) {
    private static final int HOPS = 3;
    private static final int SLOTS = 2048;
    private static final int SAMPLED = 8192;
    private static final int BUSY_ACCOUNTS = 1 << 20;
    private static final double POWER = 1.8;
    private static final double MERCHANTS_PART = 0.02;
    private static final long MERCHANT = -1;

    /** Each account is looked up, and their countries must differ. */
    public static LargeTriangle withLookups(double transfers) {
        long accounts = (long) (transfers / 20);
        List<Atom> atoms = new ArrayList<>();
        List<JoinQuery.Condition> conditions = new ArrayList<>();
        for (int hop = 0; hop < HOPS; hop++) {
            var keys = List.of(new Atom.Key(hop, 0), new Atom.Key((hop + 1) % HOPS, 1));
            atoms.add(hop, new Atom("t" + hop, 0, keys, hop == 0 ? List.of(0, 1, 2) : List.of(0, 1), hop == 0));
            atoms.add(new Atom("a" + hop, 1, List.of(new Atom.Key(hop, 0)), List.of(0, 1), hop < 2));
            conditions.add(new JoinQuery.Condition(1L << HOPS + hop | 1L << HOPS + (hop + 1) % HOPS, List.of(), false));
        }
        KeyHistogram ids = everyAccount(accounts);
        var ends = List.of(end(ids, accounts, transfers, 0), end(ids, accounts, transfers, MERCHANTS_PART));
        RowSample sample = sample(0b111, List.of(0, 1), accounts, (long) transfers);
        List<AtomStatistics> profiles = new ArrayList<>();
        profiles.add(new AtomStatistics(transfers, transfers, 24, 13, ends, sample));
        profiles.addAll(Collections.nCopies(2, new AtomStatistics(transfers, transfers, 16, 10, ends, sample)));
        profiles.addAll(Collections.nCopies(
                HOPS,
                new AtomStatistics(
                        accounts, accounts, 18, 7, List.of(ids), sample(0b111_000, List.of(0), accounts, accounts))));
        return new LargeTriangle(new JoinQuery(atoms, List.of("a", "b", "c"), conditions, List.of()), profiles);
    }

    /** The same rings, only counted. */
    public LargeTriangle plain() {
        List<Atom> atoms = query.atoms().stream()
                .limit(HOPS)
                .map(atom -> new Atom(atom.name(), 0, atom.keys(), List.of(0, 1), false))
                .toList();
        return new LargeTriangle(
                new JoinQuery(atoms, query.variables(), List.of(), List.of()),
                Collections.nCopies(HOPS, profiles.get(1)));
    }

    private static KeyHistogram everyAccount(long accounts) {
        var histogram = new KeyHistogram(SLOTS);
        long[] keys = new long[Long.SIZE];
        long[] all = {-1};
        for (long first = 0; first < accounts; first += keys.length) {
            for (int at = 0; at < keys.length; at++) {
                keys[at] = first + at;
            }
            histogram.add(keys, all);
        }
        return histogram;
    }

    private static KeyHistogram end(KeyHistogram ids, long accounts, double transfers, double merchantsPart) {
        var histogram = new KeyHistogram(SLOTS);
        histogram.add(ids);
        long[] slots = histogram.slots();
        Arrays.fill(slots, 0);
        slots[KeyHistogram.slot(MERCHANT, SLOTS)] = (long) (merchantsPart * transfers);
        for (int account = 0; account < BUSY_ACCOUNTS; account++) {
            double part =
                    Math.pow((account + 1.0) / accounts, 1 / POWER) - Math.pow(1.0 * account / accounts, 1 / POWER);
            slots[KeyHistogram.slot(account, SLOTS)] += (long) (0.75 * transfers * part);
        }
        long each = (long) (transfers - Arrays.stream(slots).sum()) / SLOTS;
        Arrays.setAll(slots, slot -> slots[slot] + each);
        return histogram;
    }

    private static RowSample sample(long atoms, List<Integer> columns, long accounts, long rows) {
        var random = new SplittableRandom(1);
        int width = 1 + columns.size();
        long[] words = new long[SAMPLED * width];
        for (int at = 0; at < words.length; at++) {
            boolean isMerchant = at % width == 2 && random.nextDouble() < MERCHANTS_PART;
            words[at] = at % width == 0 ? atoms : isMerchant ? MERCHANT : random.nextLong(accounts);
        }
        return new RowSample(columns, words, rows);
    }
}
