package hypercube.gateway.sql;

import static scala.jdk.javaapi.CollectionConverters.asJava;

import com.google.common.collect.Maps;
import hypercube.gateway.internals.SparkInternals;
import hypercube.gateway.night.NightSubmission;
import hypercube.gateway.query.ServerContext;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.spark.SparkConf;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;

/** Makes the session in which a night runs. It is the night's own, so its client's may change or end meanwhile. */
final class NightSessions {
    private NightSessions() {}

    static NightSubmission.Session describe(SparkSession session) {
        var state = session.sessionState();
        var settings = new TreeMap<>(ownSettings(session));
        // Another gateway may have another default.
        settings.put(SQLConf.SESSION_LOCAL_TIMEZONE().key(), state.conf().sessionLocalTimeZone());
        return new NightSubmission.Session(
                settings,
                Stream.concat(
                                Stream.of(
                                        state.catalogManager().currentCatalog().name()),
                                Stream.of(state.catalogManager().currentNamespace()))
                        .toList(),
                state.catalog().getTempViewNames().isEmpty()
                        && functionsOf(session).equals(functionsOf(session.newSession()))
                        && SparkInternals.variables(session).isEmpty());
    }

    /** Those that differ from the driver's. Spark gives every session the static ones, some of which name this machine. */
    static Map<String, String> ownSettings(SparkSession session) {
        SparkConf driver = session.sparkContext().getConf();
        return Map.copyOf(Maps.filterEntries(
                asJava(session.conf().getAll()),
                setting -> !setting.getValue().equals(driver.get(setting.getKey(), null))
                        && !SQLConf.isStaticConfigKey(setting.getKey())));
    }

    static SparkSession copyOf(SparkSession session, NightSubmission night) {
        return setUp(SparkInternals.copyOf(session), night);
    }

    /** For a night that is taken over. */
    static SparkSession anew(SparkSession any, NightSubmission night) {
        return setUp(any.newSession(), night);
    }

    /** Spark counts the functions of its extensions as temporary too. */
    private static Set<String> functionsOf(SparkSession session) {
        var catalog = session.sessionState().catalog();
        return asJava(catalog.listTemporaryFunctions()).stream()
                .map(name -> name + " " + catalog.lookupFunctionInfo(name).getClassName())
                .collect(Collectors.toSet());
    }

    private static SparkSession setUp(SparkSession session, NightSubmission night) {
        SQLConf conf = session.sessionState().conf();
        night.session().settings().forEach(conf::setConfString);
        conf.setConfString(ServerContext.CALLER, night.user());
        conf.setConfString(GatewayNights.PLACE, night.place());
        conf.setConfString("spark.hypercube.share", night.options().share().toString());
        List<String> namespace = night.session().namespace();
        return session.withActive(() -> {
            var catalogs = session.sessionState().catalogManager();
            catalogs.setCurrentCatalog(namespace.get(0));
            String[] within = namespace.stream().skip(1).toArray(String[]::new);
            if (!Arrays.equals(within, catalogs.currentNamespace())) {
                catalogs.setCurrentNamespace(within);
            }
            return session;
        });
    }
}
