package hypercube.core.exchange;

import java.security.SecureRandom;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/**
 * Starts each call of a {@link TreeCaller} once, in the order in which they were made, however often and by whatever routes
 * they arrive. It keeps an answer until the caller releases it, since a relay may lose it.
 */
public final class CallInbox {
    private static final class Call {
        final CompletableFuture<byte[]> answer = new CompletableFuture<>();

        /** None once it has been started, or if it was released before it came. */
        Supplier<CompletableFuture<byte[]>> work;

        boolean isReleased;
    }

    private final long id = new SecureRandom().nextLong();
    private final Executor inOrder;
    private final BiFunction<byte[], byte[], CompletableFuture<byte[]>> handler;
    private final Map<Long, Call> calls = new HashMap<>();
    private long next;

    /**
     * @param inOrder runs one thing after another, and never on the thread that hands it over
     * @param handler is given the command and this callee's own part
     */
    public CallInbox(Executor inOrder, BiFunction<byte[], byte[], CompletableFuture<byte[]>> handler) {
        this.inOrder = inOrder;
        this.handler = handler;
    }

    /** No other inbox has it. */
    public long id() {
        return id;
    }

    /**
     * Gives the call's answer to come.
     *
     * @param isLast whether the caller will not ask again
     */
    synchronized CompletableFuture<byte[]> accept(byte[] command, CallRequest.Part part, boolean isLast) {
        for (long released : part.released()) {
            release(released);
        }
        Call call = calls.get(part.number());
        if (call == null && part.number() >= next && part.own().isPresent()) {
            call = new Call();
            call.work = () -> handler.apply(command, part.own().get());
            calls.put(part.number(), call);
        }
        if (isLast) {
            release(part.number());
        }
        startInOrder();
        return call != null
                ? call.answer
                : CompletableFuture.failedFuture(new IllegalStateException("The call is over"));
    }

    synchronized int keptCalls() {
        return calls.size();
    }

    /** A call that has not come by now is passed over. */
    private void release(long number) {
        if (number < next) {
            calls.remove(number);
        } else {
            calls.computeIfAbsent(number, absent -> new Call()).isReleased = true;
        }
    }

    private void startInOrder() {
        for (Call call; (call = calls.get(next)) != null; next++) {
            if (call.work != null) {
                start(call.work, call.answer);
            }
            call.work = null;
            if (call.isReleased) {
                calls.remove(next);
            }
        }
    }

    private void start(Supplier<CompletableFuture<byte[]>> work, CompletableFuture<byte[]> answer) {
        inOrder.execute(() -> CompletableFuture.completedFuture(work)
                .thenCompose(Supplier::get)
                .whenComplete((bytes, failure) -> {
                    if (failure == null) {
                        answer.complete(bytes);
                    } else {
                        answer.completeExceptionally(failure);
                    }
                }));
    }
}
