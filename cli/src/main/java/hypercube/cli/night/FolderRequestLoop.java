package hypercube.cli.night;

import com.google.common.collect.Queues;
import com.google.common.util.concurrent.Uninterruptibles;
import hypercube.cli.client.GatewaySession;
import hypercube.gateway.BackgroundThreads;
import hypercube.gateway.CodedFailure;
import hypercube.gateway.Json;
import hypercube.gateway.night.FolderRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.Row;

/** Fetches a night's requests for its folder on this machine, carries them out side by side, and sends the replies in groups. */
final class FolderRequestLoop implements AutoCloseable {
    private static final FolderRequest.Reply END = new FolderRequest.Reply(0, null, null);

    /** How long a reply waits for the others that are under way. */
    private static final Duration LINGER = Duration.ofMillis(30);

    private final LocalNightFolder folder;
    private final GatewaySession gateway;
    private final String night;
    private final BlockingQueue<FolderRequest.Reply> replies = new LinkedBlockingQueue<>();
    private final List<CompletableFuture<Void>> underWay = new ArrayList<>();

    /** The requests whose replies have not been sent. */
    private final AtomicInteger owed = new AtomicInteger();

    private volatile boolean isClosed;

    /** @param night its {@code out} at the gateway */
    FolderRequestLoop(LocalNightFolder folder, GatewaySession gateway, String night) {
        this.folder = folder;
        this.gateway = gateway;
        this.night = night;
    }

    /** The result fails if a call does. Requests or replies may then be lost, so the night must be submitted again. */
    CompletableFuture<?> start() {
        return CompletableFuture.anyOf(BackgroundThreads.run(this::fetch), BackgroundThreads.run(this::send));
    }

    /** Once this returns, nothing more is written for this gateway. */
    @Override
    public void close() {
        List<CompletableFuture<Void>> last;
        synchronized (this) {
            isClosed = true;
            last = List.copyOf(underWay);
        }
        replies.add(END);
        last.forEach(CompletableFuture::join);
    }

    private void fetch() {
        while (!isClosed) {
            begin(gateway.call("night_requests", Map.of("out", night)));
        }
    }

    private synchronized void begin(List<Row> rows) {
        underWay.removeIf(CompletableFuture::isDone);
        owed.addAndGet(rows.size());
        for (Row row : isClosed ? List.<Row>of() : rows) {
            var request = new FolderRequest(
                    row.getLong(0),
                    FolderRequest.Action.valueOf(row.getString(1)),
                    row.getString(2),
                    row.getString(3),
                    row.getAs(4));
            underWay.add(BackgroundThreads.run(() -> replies.add(replyTo(request))));
        }
    }

    private FolderRequest.Reply replyTo(FolderRequest request) {
        try {
            return new FolderRequest.Reply(
                    request.number(), folder.carryOut(request, gateway).orElse(null), null);
        } catch (IOException | RuntimeException | OutOfMemoryError failure) {
            return new FolderRequest.Reply(request.number(), null, CodedFailure.of(failure));
        }
    }

    private void send() {
        while (true) {
            var group = new ArrayList<>(List.of(Uninterruptibles.takeUninterruptibly(replies)));
            Queues.drainUninterruptibly(replies, group, owed.get() - 1, LINGER);
            owed.addAndGet(-group.size());
            if (isClosed) {
                return;
            }
            gateway.call("night_replies", Map.of("out", night, "replies", Json.write(group)));
        }
    }
}
