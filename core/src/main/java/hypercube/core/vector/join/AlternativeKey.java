package hypercube.core.vector.join;

import java.io.Serializable;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Columns of each input by which a partner may be found: they are then equal, and none is null. */
public record AlternativeKey(int[] probe, int[] build) implements Serializable {
    AlternativeKey and(AlternativeKey other) {
        return new AlternativeKey(both(probe, other.probe), both(build, other.build));
    }

    private static int[] both(int[] some, int[] others) {
        return IntStream.concat(Arrays.stream(some), Arrays.stream(others)).toArray();
    }
}
