package hypercube.core.schedule;

import hypercube.core.shuffle.Slice;

/** A slice that an attempt was given, and the fetch group that has its tiles. */
record AssignedSlice(FetchGroup group, Slice slice) {}
