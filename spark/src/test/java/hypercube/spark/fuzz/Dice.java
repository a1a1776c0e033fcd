package hypercube.spark.fuzz;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** The fuzzer's only source of chance, so that a seed names a query. */
final class Dice {
    private final Random random;

    Dice(long seed) {
        // Random's first draws from neighbouring seeds are alike.
        random = new Random(new SplittableRandom(seed).nextLong());
    }

    boolean chance(double probability) {
        return random.nextDouble() < probability;
    }

    /** Both ends included. */
    int between(int low, int high) {
        return random.nextInt(low, high + 1);
    }

    /** Each order of magnitude is as likely as any other. */
    int magnitude(int low, int high) {
        return (int) Math.min(high, low * Math.pow((high + 1.0) / low, random.nextDouble()));
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    @SafeVarargs
    final <T> T pick(T... choices) {
        return choices[random.nextInt(choices.length)];
    }

    <T> List<T> shuffled(List<T> items) {
        var copy = new ArrayList<>(items);
        Collections.shuffle(copy, random);
        return copy;
    }
}
