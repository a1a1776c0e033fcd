package hypercube.core.reduce;

import java.io.Serializable;

/** An atom's rows as they lie in one copy of its table, and so grouped by that copy's key. */
public record AtomCopy(int atom, int copy) implements Serializable {}
