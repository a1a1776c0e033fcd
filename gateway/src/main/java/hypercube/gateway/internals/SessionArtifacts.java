package hypercube.gateway.internals;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.JobArtifactState;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import scala.Option;
import scala.jdk.javaapi.CollectionConverters;

/** Keeps the files, archives and jars that a session adds from the tasks of every other. */
public final class SessionArtifacts {
    private SessionArtifacts() {}

    /** Spark gives a job of no isolated session the artifacts of all sessions. After this, it gets only the driver's own. */
    @SuppressWarnings("unchecked")
    public static void hideFromOtherJobs(SparkContext spark) {
        try {
            for (String field : List.of("addedFiles", "addedArchives", "addedJars")) {
                var lists = new ListsBySession();
                lists.putAll(CollectionConverters.asJava(
                        (scala.collection.Map<String, Object>) FieldUtils.readField(spark, field, true)));
                FieldUtils.writeField(spark, field, CollectionConverters.asScala(lists), true);
            }
        } catch (IllegalAccessException forbidden) {
            throw new IllegalStateException(forbidden);
        }
    }

    /**
     * From now on, what the session adds is listed under its own name. Spark reads the setting for that only when it makes a
     * session, so the state that it would have made then is put in place here.
     */
    public static synchronized void isolate(SparkSession session) {
        var artifacts = session.artifactManager();
        if (artifacts.state() != null) {
            return;
        }
        session.sessionState()
                .conf()
                .setConfString(SQLConf.ARTIFACTS_SESSION_ISOLATION_ENABLED().key(), "true");
        var state = new JobArtifactState(session.sessionUUID(), Option.apply(artifacts.replClassURI()));
        try {
            Object cleanUp = FieldUtils.readField(artifacts, "cleanUpStateForGlobalResources", true);
            FieldUtils.writeField(cleanUp, "jobArtifactState", state, true);
            FieldUtils.writeField(artifacts, "state", state, true);
        } catch (IllegalAccessException forbidden) {
            throw new IllegalStateException(forbidden);
        }
    }

    /** A session's list is found by its name, but is not among the entries. */
    private static final class ListsBySession extends ConcurrentHashMap<String, Object> {
        private static final long serialVersionUID = 1;
        private static final String OF_THE_DRIVER = "default";

        @Override
        public Set<Map.Entry<String, Object>> entrySet() {
            return super.entrySet().stream()
                    .filter(list -> list.getKey().equals(OF_THE_DRIVER))
                    .collect(Collectors.toSet());
        }
    }
}
