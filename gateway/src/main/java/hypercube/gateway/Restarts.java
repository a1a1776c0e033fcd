package hypercube.gateway;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** The policy for a request that has lost more workers than its estimate allowed for: it starts again, a few times. */
public final class Restarts {
    public static final int MOST_RUNS = 6;

    private Restarts() {}

    /**
     * @param notes hears of each run that has failed and will be followed by another
     * @param run must deliver and publish nothing unless it succeeds, or else have a key
     */
    public static <T> T afterLosses(Consumer<String> notes, Supplier<T> run) {
        for (int runs = 1; ; runs++) {
            try {
                return run.get();
            } catch (RuntimeException failed) {
                CodedFailure failure = CodedFailure.of(failed);
                if (!failure.lostWorkers() || runs == MOST_RUNS) {
                    throw failed;
                }
                notes.accept("Run %d failed, and the next has a new estimate: [%s] %s"
                        .formatted(runs, failure.code(), failure.message()));
            }
        }
    }
}
