package hypercube.core.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/** What a {@link TreeCaller} knows of one executor. Any thread may use it. */
public final class Callee {
    private static final long FIRST_EXCLUSION_MILLIS = 5_000;
    private static final long LONGEST_EXCLUSION_MILLIS = 600_000;

    /** A callee that is silent again so soon after an exclusion is left out for twice as long. */
    private static final long PROBATION_MILLIS = 10_000;

    private final long id;
    private final Function<byte[], CompletableFuture<byte[]>> connection;
    private final List<Long> released = new ArrayList<>();
    private long calls;
    private int exclusions;
    private long exclusionMillis = FIRST_EXCLUSION_MILLIS;
    private volatile boolean isExcluded;
    private volatile String address = "";

    /**
     * @param id that of its {@link CallInbox}
     * @param connection has its {@link CallRelay} serve a request. It must not block
     */
    public Callee(long id, Function<byte[], CompletableFuture<byte[]>> connection) {
        this.id = id;
        this.connection = connection;
    }

    /** Until relays know where to reach it, it is called directly. */
    public void listensAt(String address) {
        this.address = address;
    }

    public boolean isInTree() {
        return !address.isEmpty() && !isExcluded;
    }

    long id() {
        return id;
    }

    CompletableFuture<byte[]> send(CallRequest request) {
        return CompletableFuture.completedFuture(request).thenCompose(own -> connection.apply(own.toBytes()));
    }

    CallRequest.Branch branch(Optional<CallRequest.Part> part, List<CallRequest.Branch> below) {
        return new CallRequest.Branch(id, address, part, below);
    }

    /** The part must be delivered or released, since all later ones wait for it. */
    synchronized CallRequest.Part nextPart(byte[] own) {
        long[] numbers = released.stream().mapToLong(Long::longValue).toArray();
        released.clear();
        return new CallRequest.Part(calls++, numbers, Optional.of(own));
    }

    /** The callee hears of it with the next call. */
    synchronized void release(long... numbers) {
        LongStream.of(numbers).forEach(released::add);
    }

    /** Leaves it out of the tree for a while, so that calls do not keep waiting for it or for a cut link. */
    synchronized void exclude(CallTimer timer) {
        if (!isExcluded) {
            isExcluded = true;
            int number = ++exclusions;
            timer.schedule(exclusionMillis, () -> isExcluded = false);
            timer.schedule(exclusionMillis + PROBATION_MILLIS, () -> endProbation(number));
            exclusionMillis = Math.min(2 * exclusionMillis, LONGEST_EXCLUSION_MILLIS);
        }
    }

    private synchronized void endProbation(int exclusion) {
        if (exclusion == exclusions) {
            exclusionMillis = FIRST_EXCLUSION_MILLIS;
        }
    }
}
