package hypercube.spark.night;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.core.schedule.BatchTerms;
import hypercube.core.schedule.QueryDemand;
import hypercube.core.schedule.QueryLease;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.SparkContext;

/** What a {@link BatchCoordinator} needs of its host in order to run queries. Any thread may call. */
public interface BatchEngine {
    /** Where the queries run, for the log. */
    String name();

    SparkContext spark();

    /** Makes every query of the batch read one version, keeps that from expiry, and returns its number. */
    long pin(Optional<Long> version);

    void unpin();

    /** The batch's own settings that decide what a query's text means, such as the time zone. */
    String settingsOfMeaning();

    /** Finds the query's mistakes, and tells the join engine to expect it. */
    CheckedQuery check(BatchQuery query);

    /** How the query asks the scheduler for its turn: as which user, and in whose fair share. */
    QueryDemand demandOf(CheckedQuery query, BatchTerms terms);

    /**
     * @param lease one that has started. The caller closes it
     * @param optimistic whether the run may use a plan that can fail with OPTIMISTIC_PLAN_FAILED
     */
    QueryRun prepare(
            CheckedQuery query, String runId, QueryLease lease, Optional<Instant> deadline, boolean optimistic);

    /** The code and the message of whatever this engine or its folder has thrown. */
    BatchError describe(Throwable thrown);

    /** One run of one query. */
    interface QueryRun {
        /** Runs the query on this thread. The future gives its report once the result is published. */
        CompletableFuture<ObjectNode> execute();

        /** The report so far, which is all that a failed run leaves. */
        JsonNode report();

        void stop(BatchError why);
    }
}
