package hypercube.core.route;

import hypercube.core.query.InequalityBound;
import hypercube.core.query.JoinQuery;
import hypercube.core.query.Measure;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A measure that serves as a dimension, and the atoms whose rows confine it from both sides. */
public record Band(Measure anchor, Map<Integer, Reach> reaches) implements Serializable {

    /** The anchor's values that a row can meet: from {@code below.floor(..)} to {@code above.ceiling(..)}. */
    public record Reach(InequalityBound below, InequalityBound above) implements Serializable {
        public int lowColumn() {
            return below.low().column();
        }

        public int highColumn() {
            return above.high().column();
        }

        public double low(long word) {
            return below.floor(below.low().value(word));
        }

        public double high(long word) {
            return above.ceiling(above.high().value(word));
        }
    }

    public static Band around(Measure anchor, JoinQuery query) {
        var itself = new InequalityBound(anchor, anchor, 1, 0, 0);
        Map<Integer, Reach> reaches = new TreeMap<>(Map.of(anchor.atom(), new Reach(itself, itself)));
        List<InequalityBound> below = query.bounds().stream()
                .filter(bound -> bound.high().equals(anchor))
                .toList();
        List<InequalityBound> above = query.bounds().stream()
                .filter(bound -> bound.low().equals(anchor))
                .toList();
        IntStream.range(0, query.size()).forEach(atom -> {
            Optional<InequalityBound> low =
                    below.stream().filter(bound -> bound.low().atom() == atom).findFirst();
            Optional<InequalityBound> high =
                    above.stream().filter(bound -> bound.high().atom() == atom).findFirst();
            if (low.isPresent() && high.isPresent()) {
                reaches.put(atom, new Reach(low.get(), high.get()));
            }
        });
        return new Band(anchor, reaches);
    }

    public long atoms() {
        return JoinQuery.setOf(reaches.keySet().stream().mapToInt(Integer::intValue));
    }
}
