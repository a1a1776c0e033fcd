package hypercube.spark.runtime;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertThrows;

import com.google.common.cache.CacheBuilder;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class MemoTest {
    private final Memo<String, String> memo = new Memo<>(CacheBuilder.newBuilder());
    private final CompletableFuture<String> gate = new CompletableFuture<>();

    private record Caller(Thread thread, FutureTask<String> answer) {}

    @Test
    void laterCallersWaitForTheFirstOfTheirKey() throws Exception {
        Caller first = blockedCaller(gate::join);
        Caller second = blockedCaller(() -> "second");
        assertEquals("other", memo.apply("other key", () -> "other"));
        gate.complete("first");
        assertEquals("first", first.answer().get());
        assertEquals("first", second.answer().get());
    }

    @Test
    void aFailureIsNeitherKeptNorHandedOn() throws Exception {
        Caller first = blockedCaller(gate::join);
        Caller second = blockedCaller(() -> "second");
        gate.cancel(false);
        assertThrows(ExecutionException.class, first.answer()::get);
        assertEquals("second", second.answer().get());
    }

    @Test
    void aWaitingCallerCanBeInterrupted() throws Exception {
        Caller first = blockedCaller(gate::join);
        Caller second = blockedCaller(() -> "second");
        second.thread().interrupt();
        var stopped = assertThrows(ExecutionException.class, second.answer()::get);
        assertInstanceOf(InterruptedException.class, stopped.getCause());
        gate.complete("first");
        assertEquals("first", first.answer().get());
    }

    /** Returns once its thread waits, at the gate or for another caller. */
    private Caller blockedCaller(Supplier<String> make) {
        var answer = new FutureTask<>(() -> memo.apply("key", make::get));
        var thread = new Thread(answer);
        thread.start();
        while (thread.getState() != Thread.State.WAITING && !answer.isDone()) {
            Thread.yield();
        }
        return new Caller(thread, answer);
    }
}
