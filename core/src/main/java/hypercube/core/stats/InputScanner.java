package hypercube.core.stats;

import java.util.List;

/** The host's way to run passes over a join's inputs, on the machines that hold them. */
public interface InputScanner {
    /** Sets of atoms, covering all, that read the same source through the same filters. */
    List<Long> twins();

    /** Answers each request over all the splits of its source. */
    List<AtomSketch> run(List<StatisticsRequest> requests);

    /** From now on, the atom has only the rows whose key in this column may be in the filter. */
    void restrict(int atom, int column, KeyFilter filter);

    /** The sketches received so far. */
    long bytesReceived();
}
