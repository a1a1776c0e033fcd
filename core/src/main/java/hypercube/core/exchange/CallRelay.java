package hypercube.core.exchange;

import hypercube.core.exchange.CallStatus.State;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * A callee's end of a {@link TreeCaller}'s calls. It passes a request on to the branches below it, takes its own part, and
 * sends up one report for them all. That comes in bounded time, and the relay remembers nothing afterwards.
 */
public final class CallRelay {
    /** A larger part or answer is worth a message of its own, and goes past the relays. */
    static final int MOST_RELAYED_BYTES = 64 << 10;

    private final CallInbox inbox;
    private final CallTimer timer;
    private final BiFunction<String, byte[], CompletableFuture<byte[]>> send;

    /** @param send has the relay at an address {@link #serve} a request. It must not block */
    public CallRelay(CallInbox inbox, CallTimer timer, BiFunction<String, byte[], CompletableFuture<byte[]>> send) {
        this.inbox = inbox;
        this.timer = timer;
        this.send = send;
    }

    /** Never blocks. */
    public CompletableFuture<byte[]> serve(byte[] bytes) {
        CallRequest request = CallRequest.read(bytes);
        CallRequest.Branch here = request.branch();
        if (here.callee() != inbox.id()) {
            return CompletableFuture.failedFuture(new IllegalStateException("The call is for another executor"));
        }
        if (request.isDirect()) {
            return inbox.accept(request.command(), here.part().orElseThrow(), true);
        }
        List<CompletableFuture<byte[]>> reports = new ArrayList<>();
        here.below().forEach(branch -> reports.add(passOn(request.forBranch(branch))));
        here.part().ifPresent(part -> reports.add(take(request, part)));
        return CompletableFuture.allOf(reports.toArray(CompletableFuture<?>[]::new))
                .thenApply(all -> {
                    var joined = new ByteWriter();
                    reports.forEach(report -> joined.append(report.join()));
                    return joined.toArray();
                });
    }

    private CompletableFuture<byte[]> passOn(CallRequest request) {
        return new CallStatus(request.branch().callee(), State.SILENT)
                .unless(
                        () -> send.apply(request.branch().address(), request.toBytes()),
                        request.patienceMillis(),
                        timer);
    }

    private CompletableFuture<byte[]> take(CallRequest request, CallRequest.Part part) {
        CompletableFuture<byte[]> report = inbox.accept(request.command(), part, false)
                .handle((answer, failure) -> failure == null && answer.length <= MOST_RELAYED_BYTES
                        ? new CallStatus(inbox.id(), State.ANSWERED, answer)
                        : new CallStatus(inbox.id(), State.HELD))
                .thenApply(CallStatus::toReport);
        return new CallStatus(inbox.id(), State.WORKING).unless(() -> report, request.waitMillis(), timer);
    }
}
