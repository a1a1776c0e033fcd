package hypercube.cli.night;

/** A query that has been read, and is waiting to run or running. */
record PendingQuery(String name, String analyst, String sql) {}
