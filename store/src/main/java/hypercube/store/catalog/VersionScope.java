package hypercube.store.catalog;

import hypercube.store.Store;
import hypercube.store.version.LoadVersion;
import hypercube.store.version.VersionPin;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.SparkContext;

/**
 * Makes all the plans of one request read one version. A pivot, for example, first runs a query for its columns, and a
 * script makes a plan for each statement. The first to ask for a version settles it for the rest.
 *
 * <p>The version is kept in a local property, which Spark hands on to the threads that it starts for the request.
 */
public final class VersionScope implements AutoCloseable {
    private static final String PROPERTY = "hypercube.request.version";
    private static final String UNSETTLED = "";

    private static final ThreadLocal<VersionScope> INNERMOST = new ThreadLocal<>();

    private final SparkContext spark;
    private final String outer;
    private final VersionScope outerScope = INNERMOST.get();
    private final Map<Store, LoadVersion> versionsRead = new HashMap<>();
    private boolean isClosed;

    private VersionScope(SparkContext spark, String version) {
        this.spark = spark;
        this.outer = spark.getLocalProperty(PROPERTY);
        spark.setLocalProperty(PROPERTY, version);
        INNERMOST.set(this);
    }

    /** Begins a request on this thread, which must also be the one to close it. */
    public static VersionScope open(SparkContext spark) {
        return new VersionScope(spark, UNSETTLED);
    }

    public static VersionScope open(SparkContext spark, long version) {
        return new VersionScope(spark, Long.toString(version));
    }

    /** Lets this thread's request choose its version anew, because it has itself made or asked for another. */
    public static void unsettle(SparkContext spark) {
        for (VersionScope scope = INNERMOST.get(); scope != null; scope = scope.outerScope) {
            scope.versionsRead.clear();
        }
        if (spark.getLocalProperty(PROPERTY) != null) {
            spark.setLocalProperty(PROPERTY, UNSETTLED);
        }
    }

    /** Empty outside a request, and in one that has not read anything yet. */
    static Optional<Long> version(SparkContext spark) {
        return Optional.ofNullable(spark.getLocalProperty(PROPERTY))
                .filter(version -> !version.equals(UNSETTLED))
                .map(Long::valueOf);
    }

    /** A plan looks its tables up many times, and the request's own thread asks the disk only for the first. */
    static LoadVersion read(Store store, long number) {
        Optional<VersionScope> scope = current();
        return scope.map(own -> own.versionsRead.get(store))
                .filter(known -> known.number() == number)
                .orElseGet(() -> {
                    try (VersionPin pin = store.pin(number)) {
                        scope.ifPresent(own -> own.versionsRead.put(store, pin.version()));
                        return pin.version();
                    }
                });
    }

    /** Does nothing unless this thread has a request whose version is still to be chosen. */
    static void settle(SparkContext spark, Store store, LoadVersion pinned) {
        if (UNSETTLED.equals(spark.getLocalProperty(PROPERTY))) {
            spark.setLocalProperty(PROPERTY, Long.toString(pinned.number()));
            current().ifPresent(own -> own.versionsRead.put(store, pinned));
        }
    }

    private static Optional<VersionScope> current() {
        return Optional.ofNullable(INNERMOST.get()).filter(own -> !own.isClosed);
    }

    @Override
    public void close() {
        spark.setLocalProperty(PROPERTY, outer);
        isClosed = true;
        INNERMOST.set(outerScope);
    }
}
