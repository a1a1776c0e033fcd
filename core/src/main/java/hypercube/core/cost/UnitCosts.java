package hypercube.core.cost;

/**
 * The prices from which every forecast of cost is made, in nanoseconds of one core unless the name says otherwise.
 *
 * <p>Each group says where its figures come from. Those that were <i>set by hand</i> were never measured singly: they only
 * have to rank alternatives, and the golden plans show what a change to one does. A wrong price costs time, never a row.
 */
public final class UnitCosts {
    private UnitCosts() {}

    // A cell's join. Set by hand, beside a profile in which a row of a banded triangle took 135 ns in its three indexes
    // and
    // 80 ns in the loops (journal/batches.md).

    /** To put a row into an index. */
    public static final double INDEX_NANOS = 40;

    /** What a row of the first atom saves of that, since it needs no hash table and seldom any sorting. */
    public static final double SPARED_INDEX_NANOS = 15;

    /** To find a key in an index's hash table. */
    public static final double LOOKUP_NANOS = 15;

    /** One step of a binary search. */
    public static final double SEARCH_STEP_NANOS = 3;

    /** To read one of the rows that have been found. */
    public static final double ROW_NANOS = 6;

    /** To begin an intersection, however few keys it has. */
    public static final double INTERSECTION_NANOS = 35;

    /** To test one key of an intersection against a fingerprint. */
    public static final double FILTER_NANOS = 1.5;

    /** To evaluate one of the host's conditions for a tuple. */
    public static final double CONDITION_NANOS = 30;

    /** To hand a tuple to the host. */
    public static final double OUTPUT_NANOS = 30;

    /** What a region spends on a row beyond what the join order's cost foresees, which ignores bands. */
    public static final double VISIT_NANOS = 15;

    // The shuffle and its tasks. Set by hand.

    /** To route, pack, send and unpack a row. */
    public static final double SHIP_NANOS = 200;

    /** The same on one machine. */
    public static final double LOCAL_SHIP_NANOS = 100;

    /** One request for tiles. */
    public static final double REQUEST_NANOS = 100_000;

    /** To open a cell, however few rows it has. */
    public static final double CELL_NANOS = 5e6;

    /** The least work that pays for a task of its own. */
    public static final double TASK_NANOS = 15e6;

    // The out-of-core join. Streaming was measured (journal/sifting.md), and the others were set by hand.

    /** To read a row from disk and test it against the filters. */
    public static final double STREAM_NANOS = 6;

    /** To set a row aside, unpack it and index it. */
    public static final double TAKE_NANOS = 70;

    /** To set a row aside and write it to disk again. */
    public static final double REWRITE_NANOS = 30;

    /** An outer row is looked at again for each inner batch. */
    public static final double REVISIT_NANOS = 30;

    /** Those four are for a row of up to so many bytes. */
    public static final double NARROW_BYTES = 40;

    /** Each further byte, since a wide row is read whole from disk each time, and copied as it is taken. */
    public static final double WIDE_BYTE_NANOS = 0.5;

    // A whole batch. Measured over 96 million rows on one machine of 32 cores.

    /** To build one copy of a row in a layout. */
    public static final double LAYOUT_ROW_NANOS = 700;

    /** What any reduction pays for each row of its largest table. */
    public static final double SCANNED_ROW_NANOS = 3;

    /** What it pays for each of those rows besides, if it starts with all of them. */
    public static final double REVISED_ROW_NANOS = 250;

    /** What it pays for each of them in all, if it starts from a cover. */
    public static final double COVERED_ROW_NANOS = 4;

    /** To join a row that has not been reduced. */
    public static final double JOINED_ROW_NANOS = 2500;

    /** The queries that one driver starts in a second (journal/reduce-then-join.md). */
    public static final double STARTS_PER_SECOND = 25;

    // Ratios between two kinds of work on the same rows. Set by hand.

    /** A scan of a layout's table by ranges, against a revision of all of it. */
    public static final double RANGE_SCAN_PER_REVISION = 0.01;

    /** The same for a scan by the host's predicates. */
    public static final double PREDICATE_SCAN_PER_REVISION = 0.03;

    /** Grouping a row, against reading it. */
    public static final int GROUPING_PER_READ = 4;

    /** Reducing a whole plan, against aggregating all of its table. */
    public static final double REDUCTION_PER_AGGREGATION = 0.02;

    /** Reading all of a table as it is stored, against reading as many survivors, which a grid cannot fold. */
    public static final double TABLE_PER_SURVIVOR_READ = 0.7;
}
