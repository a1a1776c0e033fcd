package hypercube.spark;

import java.io.File;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.SparkSession;

/**
 * Strikes in an executor, and only when a certain class of the engine is among its callers. So a test knows in which phase
 * its fault struck. The executor and the test tell each other by files.
 */
record Tripwire(String folder, String caller, Effect effect) implements Runnable, Serializable {
    private static final long SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

    enum Effect {
        /** The first executor to come here dies at once. */
        CRASH,
        /** Whoever comes here waits until the test {@linkplain #release releases} it. */
        WAIT,
        /** Whoever comes here keeps a core busy for some milliseconds. */
        SLOW_DOWN,
        /** The first executor to come here does so each time, and the others pass. */
        LAG
    }

    Tripwire(Path folder, Class<?> caller, Effect effect) {
        this(folder.toString(), caller.getName(), effect);
    }

    /** As the SQL function {@code tripwire}, which gives back its argument. */
    Tripwire defineIn(SparkSession spark) {
        return defineIn(spark, "tripwire");
    }

    Tripwire defineIn(SparkSession spark, String name) {
        spark.sessionState()
                .functionRegistry()
                .createOrReplaceTempFunction(
                        name, arguments -> new TripwireExpression(arguments.head(), this), "built-in");
        return this;
    }

    boolean wasReached() {
        return new File(folder, "reached").exists();
    }

    void release() {
        create("released");
    }

    /** As if nobody had come, and it had not been released. */
    void reset() throws IOException {
        Files.deleteIfExists(Path.of(folder, "reached"));
        Files.deleteIfExists(Path.of(folder, "released"));
    }

    @Override
    public void run() {
        if (effect == Effect.CRASH && wasReached() || !isCalledByCaller()) return;
        boolean isFirst = create("reached");
        switch (effect) {
            case CRASH -> {
                if (isFirst) Runtime.getRuntime().halt(1);
            }
            case WAIT -> {
                while (!new File(folder, "released").exists() && wasReached()) LockSupport.parkNanos(SLOW_NANOS);
            }
            case SLOW_DOWN -> spin();
            case LAG -> {
                if (isFirst) create(lagMark(SparkEnv.get().executorId()));
                if (lags(SparkEnv.get().executorId())) spin();
            }
        }
    }

    boolean lags(String executor) {
        return new File(folder, lagMark(executor)).exists();
    }

    private static String lagMark(String executor) {
        return "lagging-" + executor;
    }

    private static void spin() {
        for (long end = System.nanoTime() + SLOW_NANOS; System.nanoTime() < end; ) Thread.onSpinWait();
    }

    private boolean isCalledByCaller() {
        return StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getClassName().startsWith(caller)));
    }

    private boolean create(String name) {
        try {
            return new File(folder, name).createNewFile();
        } catch (IOException failure) {
            throw new UncheckedIOException(failure);
        }
    }
}
