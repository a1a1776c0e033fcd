package hypercube.core.vector.join;

/** Which rows a join gives. Its build input is held in a table, and its probe input streams past that. */
public enum JoinKind {
    INNER,

    /** Also each probe row that has no partner, beside nulls. */
    PROBE_OUTER,

    /** Also each build row that has no partner, beside nulls. */
    BUILD_OUTER,

    FULL_OUTER,

    /** The probe rows that have a partner. */
    SEMI,

    /** The probe rows that have none. */
    ANTI,

    /** NOT IN, with one key and no condition: as {@link #ANTI}, but a null is everybody's partner. */
    NULL_AWARE_ANTI,

    /** Every probe row, and then a boolean that says whether it has a partner. */
    EXISTENCE;

    /** Whether the result has the build input's columns after the probe input's. */
    public boolean givesPairs() {
        return this == INNER || keepsLoneProbeRows() || keepsLoneBuildRows();
    }

    boolean keepsLoneProbeRows() {
        return this == PROBE_OUTER || this == FULL_OUTER;
    }

    public boolean keepsLoneBuildRows() {
        return this == BUILD_OUTER || this == FULL_OUTER;
    }
}
