package hypercube.core.stats;

import hypercube.core.tile.VarIntCounters;
import hypercube.core.tile.WordHash;
import java.io.Serializable;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * How one column's keys are spread: rows by slot, a slot being a small range of hashes, and about how many differ.
 *
 * <p>A heavy value shows as a heavy slot. Routing works on slots alone, so values are needed only for their names.
 */
public final class KeyHistogram implements Serializable {
    private static final long serialVersionUID = 1;
    private static final int REGISTERS = 256;
    private static final int MAX_SIGHTINGS = 256;
    private static final int HEAVIEST_NAMES = 8;

    private final VarIntCounters slots;
    /** HyperLogLog registers, fed from the hash that picks the slot. */
    private final byte[] registers = new byte[REGISTERS];

    private final Map<Long, SampledKey> sampledKeys = new HashMap<>();

    private record SampledKey(String name, long times) implements Serializable {}

    KeyHistogram(int slotCount) {
        slots = new VarIntCounters(slotCount);
    }

    public static int slot(long key, int slotCount) {
        return WordHash.range(WordHash.route(key), slotCount);
    }

    public long[] slots() {
        return slots.values();
    }

    public double distinct() {
        double inverse = 0;
        int empty = 0;
        for (byte register : registers) {
            inverse += Math.scalb(1.0, -register);
            empty += register == 0 ? 1 : 0;
        }
        double estimate = 0.7182 * REGISTERS * REGISTERS / inverse;
        boolean sparse = estimate < 2.5 * REGISTERS && empty > 0;
        return Math.max(1, sparse ? REGISTERS * Math.log((double) REGISTERS / empty) : estimate);
    }

    /** The commonest value that was seen in a slot. */
    public Optional<String> name(int slot) {
        return sampledKeys.entrySet().stream()
                .filter(entry -> slot(entry.getKey(), slots().length) == slot)
                .map(Map.Entry::getValue)
                .max(Comparator.comparingLong(SampledKey::times).thenComparing(SampledKey::name))
                .map(SampledKey::name);
    }

    KeyHistogram add(long[] keys, long[] live) {
        long[] counts = slots.values();
        for (int at = 0; at < live.length; at++) {
            for (long rest = live[at]; rest != 0; rest &= rest - 1) {
                long hash = WordHash.route(keys[at * 64 + Long.numberOfTrailingZeros(rest)]);
                counts[WordHash.range(hash, counts.length)]++;
                int register = (int) hash & REGISTERS - 1;
                int rank = Long.numberOfTrailingZeros(hash >>> 8) + 1;
                if (rank > registers[register]) {
                    registers[register] = (byte) rank;
                }
            }
        }
        return this;
    }

    void sight(long key, String name, long times) {
        sampledKeys.merge(key, new SampledKey(name, times), (old, now) -> new SampledKey(name, old.times + times));
        for (long least = 2; sampledKeys.size() > MAX_SIGHTINGS; least *= 2) {
            long rare = least;
            sampledKeys.values().removeIf(sighting -> sighting.times <= rare);
        }
    }

    /** Forgets all names but those of a few keys in the fullest slots. */
    void keepHeaviestNames() {
        long[] rows = slots();
        Comparator<Long> byWeight = Comparator.<Long>comparingLong(key -> rows[slot(key, rows.length)])
                .thenComparingLong(key -> sampledKeys.get(key).times)
                .thenComparing(Comparator.naturalOrder());
        sampledKeys
                .keySet()
                .retainAll(sampledKeys.keySet().stream()
                        .sorted(byWeight.reversed())
                        .limit(HEAVIEST_NAMES)
                        .toList());
    }

    void add(KeyHistogram other) {
        slots.add(other.slots);
        for (int register = 0; register < REGISTERS; register++) {
            registers[register] = (byte) Math.max(registers[register], other.registers[register]);
        }
        other.sampledKeys.forEach((key, sighting) -> sight(key, sighting.name, sighting.times));
    }
}
