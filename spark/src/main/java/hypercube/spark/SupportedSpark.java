package hypercube.spark;

/**
 * The versions of Spark whose private classes we know. On another, Spark would log a missing class and go on without us. This
 * is Java, so that it also runs beside another version of Scala.
 */
public final class SupportedSpark {
    private static final String VERSIONS = "4\\.1\\.([3-9]|[1-9][0-9]+)([^0-9].*)?";

    private SupportedSpark() {}

    public static void require() {
        require(org.apache.spark.package$.MODULE$.SPARK_VERSION());
    }

    static void require(String version) {
        if (!version.matches(VERSIONS)) {
            throw new UnsupportedOperationException(
                    "hypercube needs Spark 4.1.3 or a later 4.1, and this is Spark " + version + ".");
        }
    }
}
