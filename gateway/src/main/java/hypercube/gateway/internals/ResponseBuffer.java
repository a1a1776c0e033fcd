package hypercube.gateway.internals;

import com.google.common.collect.ForwardingMap;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.UnreadResultBudget.Unread;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.sql.connect.execution.CachedStreamResponse;
import org.apache.spark.sql.connect.execution.ExecuteResponseObserver;
import org.apache.spark.sql.connect.service.ExecuteHolder;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The responses, by index, that Spark Connect keeps for one execution until its client has read them. It takes the place of
 * Spark's own map, which has no bound, and fails the execution whose rows would pass the {@link UnreadResultBudget}.
 * Spark calls it under the execution's response lock.
 */
final class ResponseBuffer extends ForwardingMap<Long, CachedStreamResponse<ExecutePlanResponse>> {
    private static final Field RESPONSES = FieldUtils.getField(ExecuteResponseObserver.class, "responses", true);
    private static final UnreadResultBudget BUDGET =
            new UnreadResultBudget(Runtime.getRuntime().maxMemory());

    private final Map<Long, CachedStreamResponse<ExecutePlanResponse>> responses = new HashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final ExecuteHolder holder;
    private final Consumer<CodedException> fail;

    private ResponseBuffer(ExecuteHolder holder, Consumer<CodedException> fail) {
        this.holder = holder;
        this.fail = fail;
        responses.putAll(responsesOf(holder));
        responses.values().forEach(response -> heldBytes.addAndGet(rowBytes(response)));
    }

    /** Does nothing if the execution already has one. */
    static void install(ExecuteHolder holder, Consumer<CodedException> fail) {
        synchronized (holder.responseObserver().responseLock()) {
            if (responsesOf(holder) instanceof ResponseBuffer) {
                return;
            }
            try {
                RESPONSES.set(
                        holder.responseObserver(), CollectionConverters.asScala(new ResponseBuffer(holder, fail)));
            } catch (IllegalAccessException e) {
                throw new IllegalStateException(e);
            }
        }
    }

    @Override
    protected Map<Long, CachedStreamResponse<ExecutePlanResponse>> delegate() {
        return responses;
    }

    @Override
    public CachedStreamResponse<ExecutePlanResponse> put(
            Long index, CachedStreamResponse<ExecutePlanResponse> response) {
        long bytes = rowBytes(response);
        boolean fits = bytes == 0 || charge(bytes);
        var previous = responses.put(index, response);
        if (!fits) {
            refuse();
        }
        return previous;
    }

    @Override
    public CachedStreamResponse<ExecutePlanResponse> remove(Object index) {
        var removed = responses.remove(index);
        if (removed != null) {
            heldBytes.addAndGet(-rowBytes(removed));
        }
        return removed;
    }

    /** Counts the bytes, and tells whether they fit. An execution that Spark has dropped counts no longer. */
    private boolean charge(long bytes) {
        synchronized (BUDGET) {
            heldBytes.addAndGet(bytes);
            List<Unread> others = new ArrayList<>();
            for (ExecuteHolder other : CollectionConverters.asJava(
                    SparkConnectService$.MODULE$.executionManager().listExecuteHolders())) {
                if (other != holder && responsesOf(other) instanceof ResponseBuffer buffer) {
                    others.add(buffer.unread());
                }
            }
            return BUDGET.admits(unread(), others);
        }
    }

    /**
     * The client gets the rows that are already on their way, and then the error. Spark allows no gap among the indexes, so
     * the later responses stay, without their rows.
     */
    private void refuse() {
        fail.accept(new CodedException(
                ErrorCode.LIMIT_REACHED,
                ("The gateway has no room for more unread rows: this result has %,d bytes of them, and all clients share a part of a heap of %,d."
                                + " Try again when other results have been read, or write this one to files with CALL run.")
                        .formatted(heldBytes.get(), BUDGET.heapBytes())));
        long lastSent = holder.responseObserver().highestConsumedIndex();
        responses.replaceAll((index, cached) -> {
            if (index <= lastSent) {
                return cached;
            }
            heldBytes.addAndGet(-rowBytes(cached));
            return new CachedStreamResponse<>(
                    cached.response().toBuilder().clearArrowBatch().build(), cached.responseId(), index);
        });
    }

    private Unread unread() {
        return new Unread(holder.key().userId(), heldBytes.get());
    }

    private static long rowBytes(CachedStreamResponse<ExecutePlanResponse> cached) {
        return cached.response().getArrowBatch().getData().size();
    }

    /** Scala's converter gives back the Java map that it has wrapped. */
    @SuppressWarnings("unchecked")
    private static Map<Long, CachedStreamResponse<ExecutePlanResponse>> responsesOf(ExecuteHolder holder) {
        try {
            return CollectionConverters.asJava(
                    (scala.collection.mutable.Map<Long, CachedStreamResponse<ExecutePlanResponse>>)
                            RESPONSES.get(holder.responseObserver()));
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }
}
