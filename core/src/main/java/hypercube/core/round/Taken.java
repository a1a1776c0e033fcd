package hypercube.core.round;

import hypercube.core.shuffle.Slice;

/** A slice that an attempt was given, and the lot that has its tiles. */
record Taken(Lot lot, Slice slice) {}
