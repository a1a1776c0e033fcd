package hypercube.cli;

import hypercube.cli.client.FailoverSession;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.GatewaySetting;
import hypercube.gateway.access.SessionSettingsGuard;
import hypercube.gateway.result.ResultFormat;
import hypercube.gateway.sql.SinceClause;
import hypercube.store.catalog.VersionCatalog;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.network.util.JavaUtils;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that say how queries are run. All but --since become settings of the session. */
final class QueryOptions {
    private static final String REDUCE = "spark.hypercube.reduce";

    @Option(names = "--version", paramLabel = "V", description = "The load version to read (default: the latest).")
    Long version;

    @Option(
            names = "--since",
            paramLabel = "V",
            description = "Only the tuples that use a row added after this version; see docs/guide/since.md.")
    Long since;

    @Option(
            names = "--workers",
            paramLabel = "N",
            converter = PositiveNumberConverter.Count.class,
            description = "Lay the grid out for N separate workers, and run it on whatever cores there are.")
    Integer workers;

    // It gives a second opinion on an answer. It is off because it has no estimate, and the reference queries took
    // 340 s and not 17 (journal/measurements/earlier-figures.md). Turn it on to compare. See
    // journal/bugs/pairwise-has-sparks-wrong-answers.md.
    @Option(names = "--pairwise", description = "Run Spark's own joins instead, for comparison.")
    boolean pairwise;

    // It gives strictly one round, and needs no memory for a layout. It is off because a night of 200 took about 120
    // s reduced, and before the reduction had done 77 in 330 s (journal/measurements/earlier-figures.md). Turn it on
    // for a small
    // night, where the layout does not pay. See journal/decisions/reduce-then-join.md.
    @Option(
            names = "--no-reduce",
            description = "Run the pure one-round cube, with no layout and no semi-join passes before it.")
    boolean noReduce;

    @Option(
            names = "--timeout",
            paramLabel = "10m",
            converter = Timeout.class,
            description = "A query that has run for this long fails. The other queries of a night go on.")
    Duration timeout;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            description = "A session setting; see docs/reference/settings.md.")
    Map<String, String> settings = new LinkedHashMap<>();

    @Option(names = "--param", paramLabel = "NAME=VALUE", description = "Binds :NAME to this text.")
    Map<String, String> parameters = new LinkedHashMap<>();

    /** Those of --set, and the parameters. */
    Map<String, String> allSettings() {
        var all = new LinkedHashMap<>(settings);
        parameters.forEach((name, value) -> all.put(SessionSettingsGuard.PARAMETER + name, value));
        return all;
    }

    void writeAs(ResultFormat format) {
        if (format != ResultFormat.PARQUET) {
            settings.put(ResultFormat.SETTING, format.extension());
        }
    }

    static final class Timeout implements ITypeConverter<Duration> {
        @Override
        public Duration convert(String text) {
            try {
                long millis = JavaUtils.timeStringAsMs(text.matches("\\d+") ? text + "s" : text);
                if (millis > 0) {
                    return Duration.ofMillis(millis);
                }
            } catch (NumberFormatException malformed) {
                // It is refused below, as 0 is.
            }
            throw new TypeConversionException("'" + text + "' is not a length of time, such as 90s, 10m or 2h");
        }
    }

    /** Empty for the latest. As in the session, --version outweighs the setting. */
    Optional<Long> chosenVersion() {
        return Optional.ofNullable(version)
                .or(() -> VersionCatalog.numberIn(settings.getOrDefault(VersionCatalog.VERSION, "")));
    }

    /** The query as these options ask it. */
    String asked(String sql) {
        return since == null ? sql : new SinceClause(since, sql).text();
    }

    boolean reduces() {
        return !noReduce && !"false".equalsIgnoreCase(settings.get(REDUCE));
    }

    void applyTo(FailoverSession gateways) {
        if (since != null && since < 0) {
            throw new CodedException(ErrorCode.BAD_OPTION, "--since takes a version's number, not " + since + ".");
        }
        settings.forEach((key, value) -> {
            if (!key.matches("[\\w.]+") || value.contains("`")) {
                throw new CodedException(ErrorCode.BAD_OPTION, "'%s=%s' is not a setting.".formatted(key, value));
            }
            gateways.set(key, value);
        });
        parameters.forEach((name, value) -> {
            if (!name.matches("\\w+")) {
                throw new CodedException(
                        ErrorCode.BAD_OPTION,
                        "'%s' cannot name a parameter; use letters, digits and '_'.".formatted(name));
            }
            gateways.prepare(gateway -> gateway.configure(SessionSettingsGuard.PARAMETER + name, value));
        });
        if (workers != null) {
            gateways.set("spark.hypercube.workers", workers);
        }
        if (timeout != null) {
            gateways.set(GatewaySetting.QUERY_TIMEOUT.key(), timeout.toMillis() + "ms");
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
