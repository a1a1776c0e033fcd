package hypercube.gateway.night;

import com.fasterxml.jackson.databind.node.ObjectNode;
import hypercube.gateway.Json;
import hypercube.gateway.result.FileTransferArea;
import hypercube.gateway.result.ParquetResult;
import hypercube.spark.night.BatchError;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.hadoop.fs.Path;

/**
 * A night's folder on its client's machine. Each operation waits here as a {@link FolderRequest} until the client has come
 * for it and answered. Only the client writes, under a lock on the folder, so a gateway that it has left can change nothing.
 */
public final class ClientFolder implements ResultFolder {
    /** Queries wait while the client has this much left to publish. */
    private static final int MOST_UNPUBLISHED_BYTES = 128 << 20;

    private static final int MOST_BYTES_AT_ONCE = 16 << 20;
    private static final AtomicLong NUMBERS = new AtomicLong();

    private final NightSubmission night;
    private final FileTransferArea transferArea;
    private final BlockingQueue<FolderRequest> untaken = new LinkedBlockingQueue<>();
    private final Map<Long, CompletableFuture<Map<String, String>>> unanswered = new ConcurrentHashMap<>();
    private final Semaphore room = new Semaphore(MOST_UNPUBLISHED_BYTES, true);
    private volatile BatchError closed;

    ClientFolder(NightSubmission night, FileTransferArea transferArea) {
        this.night = night;
        this.transferArea = transferArea;
    }

    /** Takes the client's replies, and gives it its next requests. There are none if none comes within the wait. */
    public List<FolderRequest> exchange(List<FolderRequest.Reply> replies, Duration wait) throws InterruptedException {
        replies.forEach(this::answer);
        var requests = new ArrayList<FolderRequest>();
        long bytes = 0;
        for (var next = untaken.poll(wait.toMillis(), TimeUnit.MILLISECONDS);
                next != null;
                next = bytes < MOST_BYTES_AT_ONCE ? untaken.poll() : null) {
            requests.add(next);
            bytes += next.text().length() + next.parquet().length;
        }
        return requests;
    }

    /** The client has gone, so every request fails. */
    void close(BatchError why) {
        closed = why;
        untaken.clear();
        unanswered.keySet().forEach(number -> answer(new FolderRequest.Reply(number, null, why)));
    }

    @Override
    public void claim() {
        ask(FolderRequest.Action.CLAIM, "", List.of(), "", new byte[0]).join();
    }

    @Override
    public Map<String, String> read(List<String> files) {
        return ask(FolderRequest.Action.READ, "", files, "", new byte[0]).join();
    }

    @Override
    public void replace(String file, String text) {
        ask(FolderRequest.Action.REPLACE, file, List.of(), text, new byte[0]).join();
    }

    @Override
    public void publishCopy(String original, String copy, ObjectNode report) {
        ask(FolderRequest.Action.COPY, copy, List.of(original), Json.write(report), new byte[0])
                .join();
    }

    @Override
    public ResultDraft draft(String name, String runId) {
        Path scratch = transferArea.scratch(night.user(), runId);
        return new ResultDraft() {
            private boolean handedOver;

            @Override
            public Path scratch() {
                return scratch;
            }

            @Override
            public Optional<String> url() {
                return Optional.empty();
            }

            @Override
            public CompletableFuture<?> publish(ParquetResult result, String report)
                    throws IOException, InterruptedException {
                transferArea.keep(night.user(), runId, result);
                int bytes = Math.min(result.head().length + report.length(), MOST_UNPUBLISHED_BYTES);
                room.acquire(bytes);
                handedOver = true;
                return ask(FolderRequest.Action.PUBLISH, name, List.of(), report, result.head())
                        .whenComplete((reply, failure) -> room.release(bytes));
            }

            @Override
            public void close() {
                if (!handedOver) {
                    transferArea.discard(scratch);
                }
            }
        };
    }

    @Override
    public String toString() {
        return night.out();
    }

    private CompletableFuture<Map<String, String>> ask(
            FolderRequest.Action action, String name, List<String> sources, String text, byte[] parquet) {
        long number = NUMBERS.incrementAndGet();
        var reply = new CompletableFuture<Map<String, String>>();
        unanswered.put(number, reply);
        untaken.add(new FolderRequest(number, action, name, sources, text, parquet));
        if (closed != null) {
            close(closed);
        }
        return reply;
    }

    private void answer(FolderRequest.Reply reply) {
        var waiting = unanswered.remove(reply.number());
        if (waiting != null && reply.error() != null) {
            waiting.completeExceptionally(reply.error().exception());
        } else if (waiting != null) {
            waiting.complete(reply.texts());
        }
    }
}
