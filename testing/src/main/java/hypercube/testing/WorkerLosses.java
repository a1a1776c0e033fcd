package hypercube.testing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkException;

/** For SQL's {@code reflect}, in a gateway whose Spark is local and so has no worker to lose. */
public final class WorkerLosses {
    private static final Map<String, Integer> CALLS = new ConcurrentHashMap<>();

    private WorkerLosses() {}

    /** The first calls under a name fail as a job does that keeps losing executors. Later ones give their number. */
    public static int strike(String name, int losses) throws SparkException {
        int call = CALLS.merge(name, 1, Integer::sum);
        if (call <= losses) {
            throw new SparkException("Job aborted due to stage failure: Task 0 failed (TID 0): ExecutorLostFailure");
        }
        return call;
    }
}
