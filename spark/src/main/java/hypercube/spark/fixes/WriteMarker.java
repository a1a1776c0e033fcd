package hypercube.spark.fixes;

/** The file by which a write shows that it is changing a folder. */
public final class WriteMarker {
    /** A constant of Java's, so that the store's listing of files runs without Spark on the class path. */
    public static final String PREFIX = "part-unfinished-write-";

    private WriteMarker() {}
}
