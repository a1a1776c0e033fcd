package hypercube.gateway.internals;

/** What a client says of itself in each request. A program may choose the first words, and the client adds the versions. */
public record ClientType(String text) {
    private static final String DEFAULT_OF_JVM = "_SPARK_CONNECT_SCALA ";

    public boolean isJvm() {
        return text.contains(" jvm/");
    }

    /** Spark's JDBC driver is a JVM client with a name of its own, which its URL may replace with any other. */
    public boolean mayBeJdbc() {
        return isJvm() && !text.startsWith(DEFAULT_OF_JVM);
    }
}
