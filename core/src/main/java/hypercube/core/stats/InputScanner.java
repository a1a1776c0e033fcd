package hypercube.core.stats;

import java.util.List;

/** The host's way to look at the inputs where they lie. */
public interface InputScanner {
    /** Sets of atoms, covering all, that read the same source through the same filters. */
    List<Long> twins();

    /** Answers each probe over all the splits of its source. */
    List<AtomSketch> run(List<StatisticsRequest> probes);

    /** From now on, the atom has only the rows whose key in this column may be in the filter. */
    void restrict(int atom, int column, KeyFilter filter);

    /** The sketches received so far. */
    long bytesReceived();
}
