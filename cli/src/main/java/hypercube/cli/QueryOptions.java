package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.store.catalog.VersionCatalog;
import hypercube.store.error.CodedException;
import hypercube.store.error.ErrorCode;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that say how queries are run. Each becomes a setting of the session. */
final class QueryOptions {
    private static final String REDUCE = "spark.hypercube.reduce";

    @Option(names = "--version", paramLabel = "V", description = "The load version to read (default: the latest).")
    Long version;

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "Lay the grid out for N separate workers, and run it on whatever cores there are.")
    Integer workers;

    // It gives a second opinion on an answer. It is off because it has no estimate, and the reference queries took
    // 340 s and not 17 (docs/performance.md). Turn it on to compare. See
    // journal/bug-pairwise-has-sparks-wrong-answers.md.
    @Option(names = "--pairwise", description = "Run Spark's own joins instead, for comparison.")
    boolean pairwise;

    // It gives strictly one round, and needs no memory for a layout. It is off because a night of 200 took about 120
    // s reduced, and before the reduction had done 77 in 330 s (docs/performance.md). Turn it on for a small night,
    // where the layout does not pay. See journal/reduce-then-join.md.
    @Option(
            names = "--no-reduce",
            description = "Run the pure one-round cube, with no layout and no semi-join passes before it.")
    boolean noReduce;

    @Option(names = "--set", paramLabel = "KEY=VALUE", description = "A session setting; see docs/settings.md.")
    Map<String, String> settings = new LinkedHashMap<>();

    /** Empty for the latest. As in the session, --version outweighs the setting. */
    Optional<Long> chosenVersion() {
        return Optional.ofNullable(version)
                .or(() -> VersionCatalog.numberIn(settings.getOrDefault(VersionCatalog.VERSION, "")));
    }

    boolean reduces() {
        return !noReduce && !"false".equalsIgnoreCase(settings.get(REDUCE));
    }

    void applyTo(FailoverSession gateways) {
        settings.forEach((key, value) -> {
            if (!key.matches("[\\w.]+") || value.contains("`")) {
                throw new CodedException(ErrorCode.BAD_OPTION, "'%s=%s' is not a setting.".formatted(key, value));
            }
            gateways.set(key, value);
        });
        if (workers != null) {
            gateways.set("spark.hypercube.workers", workers);
        }
        if (pairwise) {
            gateways.set("spark.hypercube.enabled", false);
        }
        if (noReduce) {
            gateways.set(REDUCE, false);
        }
        if (version != null) {
            gateways.readVersion(version);
        }
    }
}
