package hypercube.core.exchange;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;

/**
 * How one callee stands with a call. A branch's report is its callees' statuses, one after another, so a relay only joins
 * the reports from below. A callee that is missing from a report lies below a silent one.
 */
record CallStatus(long callee, State state, byte[] answer) {
    enum State {
        ANSWERED,

        /** It has the call, and no answer yet. */
        WORKING,

        /** It has a failure, or an answer that is too large for relays, and is to be asked directly. */
        HELD,

        /** The one above it has heard nothing of it in time. */
        SILENT
    }

    CallStatus(long callee, State state) {
        this(callee, state, new byte[0]);
    }

    byte[] toReport() {
        var out = new ByteWriter(answer.length + 16);
        out.word(callee);
        CallRequest.writeBytes(out.number(state.ordinal()), answer);
        return out.toArray();
    }

    static Map<Long, CallStatus> byCallee(byte[] report) {
        Map<Long, CallStatus> statuses = new HashMap<>();
        for (var in = new ByteReader(report); in.hasMore(); ) {
            var status = new CallStatus(in.word(), State.values()[in.smallNumber()], CallRequest.readBytes(in));
            statuses.put(status.callee, status);
        }
        return statuses;
    }

    /** The report that {@code source} gives, or this status if that fails or takes longer. */
    CompletableFuture<byte[]> unless(Supplier<CompletableFuture<byte[]>> source, long millis, CallTimer timer) {
        var report = new CompletableFuture<byte[]>();
        Future<?> timeout = timer.schedule(millis, () -> report.complete(toReport()));
        CompletableFuture.completedFuture(source).thenCompose(Supplier::get).whenComplete((bytes, failure) -> {
            timeout.cancel(false);
            report.complete(failure == null ? bytes : toReport());
        });
        return report;
    }
}
