package hypercube.core.host;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** The shapes of join. An atom is written as the variable in each of its key columns, or -1. */
public enum Graph {
    RING,
    CHAIN,
    STAR,
    CLIQUE,
    DIAMOND,
    RING_WITH_TAIL,
    ANY;

    List<int[]> atoms(Random random) {
        int size = 2 + random.nextInt(4);
        return switch (this) {
            case RING -> ring(size);
            case CHAIN ->
                IntStream.range(0, size).mapToObj(i -> new int[] {i, i + 1}).toList();
            case STAR ->
                IntStream.range(0, size)
                        .mapToObj(i -> random.nextInt(4) == 0 ? new int[] {-1, 0} : new int[] {0})
                        .toList();
            case CLIQUE -> List.of(new int[][] {{0, 1}, {0, 2}, {0, 3}, {1, 2}, {1, 3}, {2, 3}});
            case DIAMOND -> List.of(new int[][] {{0, 1}, {0, 2}, {1, 3}, {2, 3}});
            case RING_WITH_TAIL -> {
                var atoms = new ArrayList<>(ring(Math.min(4, size)));
                atoms.add(new int[] {0});
                yield atoms;
            }
            case ANY ->
                IntStream.range(0, size)
                        .mapToObj(i ->
                                random.ints(random.nextInt(4), 0, 4).distinct().toArray())
                        .toList();
        };
    }

    private static List<int[]> ring(int size) {
        return IntStream.range(0, size)
                .mapToObj(i -> new int[] {i, (i + 1) % size})
                .toList();
    }
}
