package hypercube.core.query;

import java.io.Serializable;

/** One column of one atom. */
public record AtomColumn(int atom, int column) implements Serializable {}
