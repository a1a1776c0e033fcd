package hypercube.core.exchange;

import hypercube.core.exchange.PeerExchange.Delivery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** One member's state in one step: what it has posted, what has arrived, and how much must. Any thread may call it. */
final class StepInbox {
    /** Relaying so many bytes costs a real network more CPU time than one more message does. */
    static final int SHORTCUT_BYTES = 64 << 10;

    private static final class Gathered {
        final List<byte[]> parts = new ArrayList<>();
        long bytes;
    }

    final CompletableFuture<Delivery> delivery = new CompletableFuture<>();

    /** This member's, in the step's tree. */
    final int[] children;

    private final int[] posted;
    private final Map<Integer, Gathered> gathered = new HashMap<>();
    private final List<byte[]> parts = new ArrayList<>();
    private final List<StepTally> tallies = new ArrayList<>();
    private Function<List<byte[]>, byte[]> sumOfCounts;
    private int arrivedParts;
    private int expectedParts;

    /** Null until every member has finished the step. */
    private byte[] totalCounts;

    /** Null unless the parts are diverted. */
    private Consumer<byte[]> taker;

    StepInbox(int members, int[] children) {
        this.posted = new int[members];
        this.children = children;
    }

    synchronized void countPosted(int member) {
        posted[member]++;
    }

    /** Holds a part back. Once those for the member are worth a message of their own, it gives them all. */
    synchronized List<byte[]> gather(int member, byte[] part) {
        Gathered own = gathered.computeIfAbsent(member, any -> new Gathered());
        own.parts.add(part);
        own.bytes += part.length;
        return own.bytes < SHORTCUT_BYTES ? List.of() : gathered.remove(member).parts;
    }

    /** By member, the parts that are still held back. */
    synchronized Map<Integer, List<byte[]>> takeGathered() {
        Map<Integer, List<byte[]>> rest = new HashMap<>();
        gathered.forEach((member, own) -> rest.put(member, own.parts));
        gathered.clear();
        return rest;
    }

    void divert(Consumer<byte[]> newTaker) {
        List<byte[]> early;
        synchronized (this) {
            taker = newTaker;
            early = List.copyOf(parts);
            parts.clear();
        }
        early.forEach(newTaker);
    }

    /** A diverted part counts only once it has been taken, since another thread may end the step. */
    void addPart(byte[] part) {
        keepUnlessDiverted(part).ifPresent(diverted -> diverted.accept(part));
        change(() -> arrivedParts++);
    }

    /** Gives the subtree's tally if this completes it. */
    Optional<StepTally> addOwnTally(byte[] counts, Function<List<byte[]>, byte[]> sum) {
        synchronized (this) {
            sumOfCounts = sum;
        }
        return addTally(new StepTally(posted, counts));
    }

    /** Gives the subtree's tally if this completes it. */
    Optional<StepTally> addTally(StepTally tally) {
        synchronized (this) {
            tallies.add(tally);
            if (tallies.size() <= children.length) {
                return Optional.empty();
            }
        }
        return Optional.of(StepTally.sum(tallies, sumOfCounts));
    }

    void expect(int partCount, byte[] counts) {
        change(() -> {
            expectedParts = partCount;
            totalCounts = counts;
        });
    }

    private synchronized Optional<Consumer<byte[]>> keepUnlessDiverted(byte[] part) {
        if (taker == null) {
            parts.add(part);
        }
        return Optional.ofNullable(taker);
    }

    private void change(Runnable update) {
        synchronized (this) {
            update.run();
            if (totalCounts == null || arrivedParts < expectedParts) {
                return;
            }
        }
        delivery.complete(new Delivery(parts, totalCounts));
    }
}
