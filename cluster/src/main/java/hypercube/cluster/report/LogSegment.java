package hypercube.cluster.report;

/** A finished segment of HDFS's log, by its first and last transaction. It never changes, so any copy will do. */
public record LogSegment(long first, long last) {
    public boolean overlaps(LogSegment other) {
        return first <= other.last && other.first <= last;
    }
}
