package hypercube.core.shuffle;

import hypercube.core.tile.VarIntCounters;
import java.io.Serializable;

/** What the mappers wrote, by tile. A row's weight is the number of equal rows that it stands for. */
public record TileTotals(VarIntCounters rows, VarIntCounters weights, VarIntCounters bytes) implements Serializable {
    public TileTotals(int tiles) {
        this(new VarIntCounters(tiles), new VarIntCounters(tiles), new VarIntCounters(tiles));
    }

    public TileTotals add(TileTotals other) {
        rows.add(other.rows);
        weights.add(other.weights);
        bytes.add(other.bytes);
        return this;
    }
}
