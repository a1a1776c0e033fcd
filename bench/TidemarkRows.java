import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;

/**
 * Computes chosen rows of the reference tables, without Spark and without storing the tables. It is a second
 * implementation of tidemark.sql, in which every row is a function of its number. generator.py runs it.
 *
 * <p>The arguments are TRANSFERS SEED OUT COMMAND FILE..., and each file holds one number a line. OUT gets CSV files.
 */
public record TidemarkRows(long transfers, long seed) {
    private static final long FIRST_ACCOUNT = 4_000_000_000_000_000L;
    private static final int MERCHANT = 1;
    private static final long MULTIPLIER = 2_654_435_761L;
    private static final long MODULUS = 999_999_999_989L;
    private static final BigInteger INVERSE = BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.valueOf(MODULUS));
    private static final String[] COUNTRIES = {"US", "GB", "DE", "FR", "NL", "SG", "AE", "CY", "PA", "KY"};
    private static final String[] CHANNELS = {"card", "wire", "ach", "instant"};
    private static final int FILES = 4 * Runtime.getRuntime().availableProcessors();

    public static void main(String[] arguments) throws IOException {
        var rows = new TidemarkRows(Long.parseLong(arguments[0]), Long.parseLong(arguments[1]));
        var out = Path.of(arguments[2]);
        long[] wanted = numbers(arguments[4]);
        switch (arguments[3]) {
            case "transfers" -> write(out, wanted.length, i -> rows.transfer(wanted[(int) i]));
            case "accounts" -> write(out, wanted.length, i -> rows.account(rows.indexOf(wanted[(int) i])));
            case "devices" -> write(out, 3L * wanted.length, i -> rows.device(wanted[(int) (i / 3)], i % 3));
            case "adjacent" -> {
                var touches = rows.touching(rows.indexesOf(wanted), rows.indexesOf(numbers(arguments[5])));
                write(out, rows.transfers, id -> touches.test(id) ? rows.transfer(id) : null);
            }
            default -> throw new IllegalArgumentException("There is no command " + arguments[3]);
        }
    }

    private static long[] numbers(String file) throws IOException {
        try (var lines = Files.lines(Path.of(file))) {
            return lines.mapToLong(Long::parseLong).toArray();
        }
    }

    /** Writes the lines with the numbers below {@code count} that are not null, on all cores. */
    private static void write(Path out, long count, LongFunction<String> lines) {
        IntStream.range(0, FILES).parallel().forEach(part -> {
            try (var file = Files.newBufferedWriter(out.resolve(part + ".csv"))) {
                for (long i = count * part / FILES, end = count * (part + 1) / FILES; i < end; i++) {
                    String line = lines.apply(i);
                    if (line != null) {
                        file.append(line).append('\n');
                    }
                }
            } catch (IOException failure) {
                throw new UncheckedIOException(failure);
            }
        });
    }

    private String account(long index) {
        if (index >= accounts()) {
            return null;
        }
        double kind = draw(index, 1);
        return number(index)
                + "," + (index == MERCHANT || kind < 0.02 ? "merchant" : kind < 0.12 ? "business" : "personal")
                + "," + COUNTRIES[(int) (10 * StrictMath.pow(draw(index, 2), 3))]
                + "," + (int) (100 * StrictMath.pow(draw(index, 3), 4))
                + "," + LocalDate.of(2012, 1, 1).plusDays((int) (5400 * draw(index, 4)));
    }

    private String device(long account, long place) {
        long id = 3 * indexOf(account) + place;
        return (draw(id, 5) < 0.05 ? hash(id / 48, 6) : hash(id, 7))
                + "," + account
                + "," + LocalDate.of(2024, 1, 1).plusDays((int) (1090 * draw(id, 8)));
    }

    /** The time is in seconds since 1970. */
    private String transfer(long id) {
        if (id < 0 || id >= transfers) {
            return null;
        }
        int hop = hop(id);
        double amount = isPlanted(id)
                ? (5000 + 45000 * draw(id - hop, 15)) * StrictMath.pow(0.98, hop)
                : StrictMath.exp(11 * StrictMath.pow(draw(id, 15), 1.5));
        double second = isPlanted(id)
                ? (90 * 86400 - 40000 * (hops(id) - 1)) * draw(id - hop, 16) + 40000 * hop
                : 90 * 86400 * draw(id, 16);
        return id + "," + number(payer(id)) + "," + number(payee(id))
                + "," + BigDecimal.valueOf(amount).setScale(2, RoundingMode.HALF_UP)
                + "," + (1_790_812_800L + (long) second)
                + "," + CHANNELS[(int) (4 * draw(id, 17))];
    }

    /** Most transfers are ruled out by the two draws that choose their ends, before any power is computed. */
    private LongPredicate touching(BitSet payers, BitSet payees) {
        var first = new DrawFilter();
        var second = new DrawFilter();
        double accounts = accounts();
        payers.stream().forEach(index -> {
            first.admit(index / accounts, (index + 1) / accounts);
            first.admit(drawThatGives(index), drawThatGives(index + 1));
        });
        payees.stream().forEach(index -> {
            int circle = index - index % 64;
            first.admit(circle / accounts, (circle + 64) / accounts);
            second.admit(drawThatGives(index), drawThatGives(index + 1));
        });
        return id -> (isPlanted(id)
                        || first.admits(draw(id, 11))
                        || second.admits(draw(id, 12))
                        || payers.get(MERCHANT) && isPayout(id)
                        || payees.get(MERCHANT))
                && (payers.get((int) payer(id)) || payees.get((int) payee(id)));
    }

    private long payer(long id) {
        if (isPlanted(id)) {
            return (long) (accounts() * draw(id, 13));
        }
        if (draw(id, 10) < 0.27) {
            return (long) (accounts() * draw(id, 11));
        }
        return isPayout(id) ? MERCHANT : powerLaw(draw(id, 11));
    }

    private boolean isPayout(long id) {
        return draw(id, 14) * transfers < 1370;
    }

    private long payee(long id) {
        if (isPlanted(id)) {
            return (long) (accounts() * draw(id - hop(id) + (hop(id) + 1) % hops(id), 13));
        }
        double kind = draw(id, 10);
        if (kind >= 0.27) {
            return powerLaw(draw(id, 12));
        }
        double circle = 64 * Math.floor(accounts() * draw(id, 11) / 64);
        return kind < 0.02 ? MERCHANT : (long) Math.min(accounts() - 1, circle + 64 * draw(id, 12));
    }

    private long powerLaw(double draw) {
        return (long) (2 + (accounts() - 2) * StrictMath.pow(draw, 1.8));
    }

    /** The inverse of {@link #powerLaw}. */
    private double drawThatGives(int index) {
        return Math.pow(Math.max(0, index - 2.0) / (accounts() - 2), 1 / 1.8);
    }

    private static boolean isPlanted(long id) {
        return id % 10000 < 20;
    }

    private static int hops(long id) {
        long slot = id % 10000;
        return slot < 3 ? 3 : slot < 7 ? 4 : slot < 12 ? 5 : 8;
    }

    private static int hop(long id) {
        int slot = (int) (id % 10000);
        return slot - (slot < 3 ? 0 : slot < 7 ? 3 : slot < 12 ? 7 : 12);
    }

    private long accounts() {
        return transfers / 20;
    }

    private long number(long index) {
        return FIRST_ACCOUNT + Math.floorMod(index * MULTIPLIER + seed, MODULUS);
    }

    private long indexOf(long account) {
        var offset = BigInteger.valueOf(account - FIRST_ACCOUNT - seed);
        return offset.multiply(INVERSE).mod(BigInteger.valueOf(MODULUS)).longValue();
    }

    private BitSet indexesOf(long[] accounts) {
        var indexes = new BitSet();
        Arrays.stream(accounts).map(this::indexOf).forEach(index -> indexes.set(Math.toIntExact(index)));
        return indexes;
    }

    private double draw(long id, int stream) {
        return Math.floorMod(hash(id, stream), 1_000_000_007L) / 1_000_000_007.0;
    }

    /** Spark's xxhash64(id, stream, seed), in which a seed is as narrow as its literal. */
    private long hash(long id, int stream) {
        long hash = XxHash64.ofInt(stream, XxHash64.ofLong(id, 42));
        return seed == (int) seed ? XxHash64.ofInt((int) seed, hash) : XxHash64.ofLong(seed, hash);
    }

    /** Ranges of draws, widened to whole buckets, of which there are few enough to stay in the processor's cache. */
    private static final class DrawFilter {
        private static final int BUCKETS = 1 << 24;
        private static final double ROUNDING = 1e-12;

        private final BitSet admitted = new BitSet(BUCKETS);

        void admit(double low, double high) {
            admitted.set((int) ((low - ROUNDING) * BUCKETS), (int) ((high + ROUNDING) * BUCKETS) + 1);
        }

        boolean admits(double draw) {
            return admitted.get((int) (draw * BUCKETS));
        }
    }

    private static final class XxHash64 {
        private static final long PRIME_1 = 0x9E3779B185EBCA87L;
        private static final long PRIME_2 = 0xC2B2AE3D27D4EB4FL;
        private static final long PRIME_3 = 0x165667B19E3779F9L;
        private static final long PRIME_4 = 0x85EBCA77C2B2AE63L;
        private static final long PRIME_5 = 0x27D4EB2F165667C5L;

        static long ofInt(int value, long seed) {
            long hash = (seed + PRIME_5 + 4) ^ (Integer.toUnsignedLong(value) * PRIME_1);
            return avalanche(Long.rotateLeft(hash, 23) * PRIME_2 + PRIME_3);
        }

        static long ofLong(long value, long seed) {
            long hash = (seed + PRIME_5 + 8) ^ (Long.rotateLeft(value * PRIME_2, 31) * PRIME_1);
            return avalanche(Long.rotateLeft(hash, 27) * PRIME_1 + PRIME_4);
        }

        private static long avalanche(long hash) {
            hash = (hash ^ hash >>> 33) * PRIME_2;
            hash = (hash ^ hash >>> 29) * PRIME_3;
            return hash ^ hash >>> 32;
        }
    }
}
