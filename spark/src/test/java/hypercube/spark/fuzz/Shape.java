package hypercube.spark.fuzz;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Join graphs. An atom is an edge: its column a holds one variable, and its column b another. */
enum Shape {
    RING,
    CHAIN,
    STAR,
    CLIQUE,
    DIAMOND,
    RING_WITH_TAILS,
    TWO_RINGS,
    RANDOM,
    DISCONNECTED;

    private record Edge(int a, int b) {}

    static Shape draw(Dice dice) {
        return dice.chance(0.25) ? RING : dice.pick(values());
    }

    /** The pairs of columns that must be equal, among so many atoms t0, t1, ... */
    List<List<String>> equalities(Dice dice, int atoms) {
        var holders = new HashMap<Integer, List<String>>();
        var equalities = new ArrayList<List<String>>();
        for (int atom = 0; atom < atoms; atom++) {
            var edge = edge(dice, atom, atoms);
            for (String column : List.of("a", "b")) {
                var others = holders.computeIfAbsent(column.equals("a") ? edge.a : edge.b, v -> new ArrayList<>());
                var own = "t" + atom + "." + column;
                if (!others.isEmpty()) equalities.add(List.of(own, dice.pick(others)));
                others.add(own);
            }
        }
        return equalities;
    }

    private Edge edge(Dice dice, int atom, int atoms) {
        int half = (atoms + 1) / 2;
        return switch (this) {
            case RING -> new Edge(atom, (atom + 1) % atoms);
            case CHAIN -> new Edge(atom, atom + 1);
            case STAR -> dice.chance(0.7) ? new Edge(atom + 1, 0) : new Edge(0, atom + 1);
            case CLIQUE -> {
                int top = (int) ((1 + Math.sqrt(1 + 8 * atom)) / 2);
                yield new Edge(atom - top * (top - 1) / 2, top);
            }
            case DIAMOND -> atom % 2 == 0 ? new Edge(0, 2 + atom / 2) : new Edge(2 + atom / 2, 1);
            case RING_WITH_TAILS -> atom < 3 ? new Edge(atom, (atom + 1) % 3) : new Edge(atom % 3, atom);
            case TWO_RINGS ->
                atom < half ? new Edge(atom, (atom + 1) % half) : new Edge(atom == half ? 0 : atom, (atom + 1) % atoms);
            case RANDOM -> new Edge(dice.between(0, (atom + 1) / 2), dice.between(0, atom / 2 + 1));
            case DISCONNECTED -> atom < half ? new Edge(atom, atom + 1) : new Edge(-atom, -atom - 1);
        };
    }
}
