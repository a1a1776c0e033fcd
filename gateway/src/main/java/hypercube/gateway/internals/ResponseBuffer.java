package hypercube.gateway.internals;

import com.google.common.collect.ForwardingMap;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.UnreadResultBudget.Unread;
import hypercube.spark.limits.GatherBudget;
import java.lang.reflect.Field;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.spark.connect.proto.ExecutePlanResponse;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.connect.execution.CachedStreamResponse;
import org.apache.spark.sql.connect.execution.ExecuteResponseObserver;
import org.apache.spark.sql.connect.service.ExecuteHolder;
import org.apache.spark.sql.connect.service.SparkConnectService$;
import org.apache.spark.sql.types.StructType;
import scala.jdk.javaapi.CollectionConverters;

/**
 * The responses, by index, that Spark Connect keeps for one execution until its client has read them. It takes the place of
 * Spark's own map, which has no bound, and fails the execution whose rows would pass the {@link UnreadResultBudget}.
 * Spark calls it under the execution's response lock.
 */
final class ResponseBuffer extends ForwardingMap<Long, CachedStreamResponse<ExecutePlanResponse>>
        implements GatherBudget {
    private static final Field RESPONSES = FieldUtils.getField(ExecuteResponseObserver.class, "responses", true);
    private static final UnreadResultBudget BUDGET =
            new UnreadResultBudget(Runtime.getRuntime().maxMemory());

    /** The default of {@code spark.resultGetter.threads}. */
    private static final int UNPACKED_AT_ONCE = 4;

    private static final int COPIES_TO_UNPACK = 2;

    record Partition(int stage, int index) {}

    private final Map<Long, CachedStreamResponse<ExecutePlanResponse>> responses = new HashMap<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final ExecuteHolder holder;
    private final Consumer<CodedException> fail;
    private final Thread producer = Thread.currentThread();

    // Guarded by BUDGET. A partition is arriving from when its size is known until it has become responses.
    private final Set<Partition> expectedPartitions = new HashSet<>();
    private long arrivingBytes;
    private long largestPartitionBytes;
    private boolean isRefused;

    private ResponseBuffer(ExecuteHolder holder, Consumer<CodedException> fail) {
        this.holder = holder;
        this.fail = fail;
        responses.putAll(responsesOf(holder));
        responses.values().forEach(response -> heldBytes.addAndGet(rowBytes(response)));
    }

    /** For the execution's own thread. Does nothing if the execution already has one. */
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

    static Optional<ResponseBuffer> ofJob(Collection<String> tags) {
        return all().filter(buffer -> tags.contains(buffer.holder.jobTag())).findAny();
    }

    static boolean isInstalledIn(ExecuteHolder holder) {
        return responsesOf(holder) instanceof ResponseBuffer;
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

    /** Counts a partition that is about to be fetched, and tells whether it fits. It needs no lock of Spark's. */
    boolean expect(Partition partition, long bytes) {
        synchronized (BUDGET) {
            if (expectedPartitions.add(partition)) {
                arrivingBytes += bytes;
                largestPartitionBytes = Math.max(largestPartitionBytes, bytes);
                isRefused = isRefused || !BUDGET.admitsPartition(bytes);
            }
            return fits();
        }
    }

    /** Counts what it takes to answer with rows that have all arrived, and fails the execution if that does not fit. */
    @Override
    public void admit(Iterable<InternalRow> rows, StructType schema) {
        long bytes = AnswerSize.of(holder.request().getPlan().getRoot(), rows, schema);
        synchronized (BUDGET) {
            arrivingBytes += bytes;
            largestPartitionBytes = 0;
            if (fits()) {
                return;
            }
        }
        throw refuse();
    }

    @Override
    public boolean isForATable() {
        return AnswerSize.isTable(holder.request().getPlan().getRoot());
    }

    /** Counts a batch of a partition that has arrived, and tells whether it fits. */
    private boolean charge(long bytes) {
        synchronized (BUDGET) {
            heldBytes.addAndGet(bytes);
            boolean wasExpected = bytes <= arrivingBytes;
            arrivingBytes = Math.max(0, arrivingBytes - bytes);
            return wasExpected && !isRefused || fits();
        }
    }

    private boolean fits() {
        List<Unread> others =
                all().filter(other -> other != this).map(ResponseBuffer::unread).toList();
        isRefused = isRefused || !BUDGET.admits(unread(), others);
        return !isRefused;
    }

    /** An execution that Spark has dropped counts no longer. */
    private static Stream<ResponseBuffer> all() {
        return CollectionConverters.asJava(
                        SparkConnectService$.MODULE$.executionManager().listExecuteHolders())
                .stream()
                .map(ResponseBuffer::responsesOf)
                .filter(ResponseBuffer.class::isInstance)
                .map(ResponseBuffer.class::cast);
    }

    /** The client gets the rows that are already on their way, and then the error. A result that is complete stays whole. */
    @Override
    public CodedException refuse() {
        var why = new CodedException(
                ErrorCode.LIMIT_REACHED,
                ("The gateway has no room for more unread rows: all clients share a part of a heap of %,d bytes."
                                + " Try again when other results have been read, or in smaller partitions, or write this one to files with CALL run.")
                        .formatted(BUDGET.heapBytes()));
        synchronized (holder.responseObserver().responseLock()) {
            fail.accept(why);
            if (holder.responseObserver().getError().isDefined()) {
                dropUnsentRows();
            }
        }
        return why;
    }

    /** Spark allows no gap among the indexes, so the responses stay, without their rows. */
    private void dropUnsentRows() {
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
        long arriving = isRefused || !producer.isAlive() ? 0 : arrivingBytes;
        long unpacking = Math.min(arriving, UNPACKED_AT_ONCE * largestPartitionBytes);
        return new Unread(holder.key().userId(), heldBytes.get() + arriving, COPIES_TO_UNPACK * unpacking);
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
