package hypercube.core.schedule;

import hypercube.core.shuffle.Slice;

/** A slice that an attempt was given, and the lot that has its tiles. */
record AssignedSlice(FetchGroup lot, Slice slice) {}
