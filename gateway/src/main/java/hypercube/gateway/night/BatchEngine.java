package hypercube.gateway.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryLease;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.result.ResultPublisher;
import hypercube.spark.foreign.PinLog;
import java.io.Closeable;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;

/** What a night asks of its driver. Everything is done in one session, with the rights of the night's user. */
public interface BatchEngine extends AutoCloseable {
    /** A folder that the cluster writes, and the step that makes it appear. */
    record Target(String url, ResultPublisher.LastRename rename) {}

    /** @param head the result's first file, unless it has been published at a target. The others are kept for the client */
    record Answer(ObjectNode report, byte[] head) {}

    /** The name of this driver in night.json. */
    String gateway();

    /** Keeps the version, or else the latest, from expiry for a day, and has the night's queries read it. */
    BatchContext pin(String name, Optional<Long> version);

    void unpin(String name);

    /** Whether the pinned version is known to have gone. A query may also ask for another that is not there. */
    boolean hasLostVersion();

    /** Until the result is closed, each table that is not the store's is read in the state that the log has for it. */
    Closeable pinTables(PinLog log);

    /** Is told before any query is checked. */
    void setDeadline(Instant deadline);

    boolean isSweep(String sql);

    /** Finds the query's mistakes, and tells the engine what it joins on. A query that is slow to plan comes back as it is. */
    PendingQuery check(PendingQuery query);

    /** Analyses the query as a run would, and pins the tables that it names. It reads no row. */
    Provenance provenanceOf(PendingQuery query);

    /** Prepares for the queries that have been checked so far. Nothing depends on its end or its success. */
    void lookAhead();

    /** Starts on the layout for those queries, if the workers are there. Otherwise the first query does. */
    void startLayout();

    /** Says whether more queries will be checked while the first ones run. */
    void expectMore(boolean more);

    /** Forecasts how long those checks will yet take. */
    void expectRestIn(Duration forecast);

    /** Puts the queries in the scheduler's queue. */
    List<QueryLease> submit(List<PendingQuery> queries, BatchTerms terms);

    /** How much of the batch's time is behind it, by the scheduler's forecast. */
    OptionalDouble fractionDone(BatchTerms terms);

    /** @param turn if it is empty, the query waits for one */
    Answer run(PendingQuery query, String id, Optional<QueryLease> turn, Optional<Target> target);

    void copyResult(String originalUrl, Target target, ObjectNode report);

    /** The report of a run that has failed. It is a missing node if the run never began. */
    JsonNode reportOf(String id);

    void stop(String id, CodedFailure why);

    /** Does the work while no query that is suspected of crashing a gateway runs. Those fail with QUERY_SUSPECTED. */
    void withoutSuspects(Runnable work);

    /** What the engine has used since the last call. */
    NightUsage takeUsage();

    /** Says what the night's layout leaves out for want of room, and how much would keep that. */
    Optional<String> layoutShortfall();

    /** Whether the driver's own cores run the tasks. */
    boolean isLocal();

    /** Frees what the driver has kept for the night's queries. */
    @Override
    void close();
}
