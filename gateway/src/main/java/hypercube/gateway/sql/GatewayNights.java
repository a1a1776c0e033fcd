package hypercube.gateway.sql;

import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.leadership.Leadership;
import hypercube.gateway.night.NightRegistry;
import hypercube.gateway.night.RunningNight;
import hypercube.gateway.query.ServerContext;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.classic.SparkSession;

/** The nights of this process, which has one driver at a time. */
public final class GatewayNights {
    /** A pin lasts for a day, so many renewals in a row may fail. */
    private static final Duration PIN_RENEWAL = Duration.ofMinutes(10);

    static final NightRegistry REGISTRY = new NightRegistry(PIN_RENEWAL);

    /** The setting that has the night's folder, in the session of a night's queries. No analyst can change it. */
    static final String PLACE = "spark.hypercube.gateway.night";

    static {
        Runtime.getRuntime().addShutdownHook(new Thread(REGISTRY::shutDown));
    }

    private GatewayNights() {}

    /** Has nights outlive this gateway, and has it take over those of others once it is active. Call it before any client comes. */
    public static void serve(ServerContext server, SparkSession session) {
        REGISTRY.keepIn(ServerContext.folder(server.conf(), "nights"));
        Leadership leadership = server.leadership();
        leadership.whenActive(epoch -> REGISTRY.takeOverWhile(leadership::isActive, night -> {
            server.users().ifPresent(users -> users.requireSubmitter(night.user(), night.token()));
            return new SessionBatchEngine(server, NightSessions.anew(session, night), night);
        }));
    }

    /** The night whose queries the session runs, if it is a night's. */
    static Optional<RunningNight> of(SparkSession session) {
        return placeOf(session)
                .map(place -> REGISTRY.runningIn(place)
                        .orElseThrow(() -> new CodedException(ErrorCode.CANCELLED, "The night has ended.")));
    }

    static Optional<String> placeOf(SparkSession session) {
        return Optional.ofNullable(session.sessionState().conf().getConfString(PLACE, null));
    }

    public static boolean areRunning() {
        return !REGISTRY.all().isEmpty();
    }

    public static Map<String, Long> gauges() {
        return REGISTRY.gauges();
    }
}
