package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.FolderRequest.Action;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * A night's folder on its client's machine. Each operation waits here as a {@link FolderRequest} until the client has come
 * for it and replied. Only the client writes, under a lock on the folder, so a gateway that it has left can change nothing.
 *
 * <p>A query keeps its turn until its result is published, which bounds the results that wait here.
 */
public final class ClientNightFolder implements NightFolder {
    private static final int MOST_BYTES_AT_ONCE = 16 << 20;
    private static final int RUNNING_FOR_EACH_HELD = 3;
    private static final byte[] NO_BYTES = {};

    private final String path;
    private final AtomicLong numbers = new AtomicLong();
    private final AtomicInteger running = new AtomicInteger();
    private final BlockingQueue<FolderRequest> untaken = new LinkedBlockingQueue<>();
    private final Map<Long, CompletableFuture<FolderRequest.Reply>> unanswered = new ConcurrentHashMap<>();
    private volatile CodedFailure closed;

    ClientNightFolder(String path) {
        this.path = path;
    }

    /**
     * The client's next requests, each of which it gets once. There are none if none comes within the wait.
     *
     * @param linger how long the first may wait for more, while many queries run and the cores therefore have other work
     */
    public List<FolderRequest> takeRequests(Duration wait, Duration linger) throws InterruptedException {
        var requests = new ArrayList<FolderRequest>();
        long bytes = 0;
        FolderRequest next = untaken.poll(wait.toMillis(), TimeUnit.MILLISECONDS);
        long endNanos = System.nanoTime() + linger.toNanos();
        while (next != null) {
            requests.add(next);
            bytes += next.text().length() + next.bytes().length;
            boolean mayLinger = requests.size() < running.get() / RUNNING_FOR_EACH_HELD;
            next = bytes < MOST_BYTES_AT_ONCE
                    ? untaken.poll(mayLinger ? endNanos - System.nanoTime() : 0, TimeUnit.NANOSECONDS)
                    : null;
        }
        return requests;
    }

    public void answer(FolderRequest.Reply reply) {
        Optional.ofNullable(unanswered.remove(reply.number())).ifPresent(waiting -> waiting.complete(reply));
    }

    /** The client has gone, so every request fails, now or later. */
    void close(CodedFailure why) {
        closed = why;
        untaken.clear();
        unanswered.keySet().forEach(number -> answer(new FolderRequest.Reply(number, null, why)));
    }

    @Override
    public void claim() {
        ask(Action.CLAIM, "", "", NO_BYTES);
    }

    @Override
    public Optional<String> read(String file) {
        return Optional.ofNullable(ask(Action.READ, file, "", NO_BYTES));
    }

    @Override
    public Set<String> resultsAmong(Set<String> names) {
        return Set.of(Json.read(ask(Action.FIND_RESULTS, "", Json.write(names), NO_BYTES), String[].class));
    }

    @Override
    public void write(String file, String text) {
        ask(Action.WRITE, file, text, NO_BYTES);
    }

    @Override
    public void writeIfAbsent(String file, String text) {
        if (read(file).isEmpty()) {
            write(file, text);
        }
    }

    @Override
    public ObjectNode publish(String name, Function<Optional<BatchEngine.Target>, BatchEngine.Answer> run) {
        BatchEngine.Answer answer;
        running.incrementAndGet();
        try {
            answer = run.apply(Optional.empty());
        } finally {
            running.decrementAndGet();
        }
        ask(Action.PUBLISH, name, Json.write(answer.report()), answer.head());
        return answer.report();
    }

    @Override
    public void publishCopy(String original, String copy, ObjectNode report, BatchEngine engine) {
        ask(Action.COPY, copy, Json.write(report), NO_BYTES);
    }

    @Override
    public String toString() {
        return path;
    }

    private String ask(Action action, String name, String text, byte[] bytes) {
        long number = numbers.incrementAndGet();
        var replied = new CompletableFuture<FolderRequest.Reply>();
        unanswered.put(number, replied);
        untaken.add(new FolderRequest(number, action, name, text, bytes));
        if (closed != null) {
            close(closed);
        }
        FolderRequest.Reply reply = replied.join();
        if (reply.error() != null) {
            throw reply.error().exception();
        }
        return reply.text();
    }
}
