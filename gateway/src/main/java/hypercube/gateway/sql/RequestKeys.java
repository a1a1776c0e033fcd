package hypercube.gateway.sql;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import hypercube.core.error.CodedException;
import hypercube.core.error.ErrorCode;
import hypercube.gateway.internals.ConnectExecution;
import hypercube.spark.query.StatementKind;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import org.apache.spark.connect.proto.ExecutePlanRequest;
import org.apache.spark.sql.catalyst.analysis.UnresolvedProcedure;
import org.apache.spark.sql.catalyst.plans.logical.Call;
import org.apache.spark.sql.catalyst.plans.logical.CompoundBody;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Gives a key to each change that a client sends without one, so that a change whose answer is lost can be repeated.
 *
 * <p>The key is the id that the client gave its operation, unless one of our own clients has chosen it by a tag. A script's
 * later changes get that key with {@code /2}, {@code /3} and so on. That only keeps them apart: another run may take
 * another branch, so a script cannot be repeated by its key.
 */
public final class RequestKeys {
    /** Followed by a key, this is a tag of a request, or of an embedded session's thread. */
    public static final String TAG = "hypercube-key:";

    /** Our driver adds this tag to a request that it sends again, and that must so take effect only through its key. */
    private static final String REPEAT = "hypercube-repeat";

    private static final Pattern HONOURS_KEY =
            Pattern.compile("(?i)(hypercube\\.)?(load|change|rollback|compact|share)");
    private static final String MAY_BE_RESENT_UNNOTICED = "hypercube-unnamed-operation";
    private static final int REMEMBERED_OPERATIONS = 10_000;

    /** @param isRecent whether it was made up in a session of this gateway's */
    record Key(String text, boolean isRecent) {}

    private record Uses(String key, int count) {}

    private static final ThreadLocal<Uses> USES = ThreadLocal.withInitial(() -> new Uses("", 0));
    private static final ThreadLocal<ExecutePlanRequest> REQUEST = new ThreadLocal<>();
    private static final ThreadLocal<Boolean> HAS_PARSED = ThreadLocal.withInitial(() -> false);
    private static final Cache<List<String>, Boolean> FILE_COMMITS =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_OPERATIONS).build();
    private static final Cache<List<String>, Long> SAVED_VERSIONS =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_OPERATIONS).build();

    private RequestKeys() {}

    /**
     * A stock client that cannot reattach names no operation, and sends its request again when its connection breaks.
     *
     * @param isOwnClient ours never do that
     */
    public static ExecutePlanRequest withOperationId(ExecutePlanRequest request, boolean isOwnClient) {
        if (request.hasOperationId()) {
            return request;
        }
        var named = request.toBuilder().setOperationId(UUID.randomUUID().toString());
        return (isOwnClient || isReattachable(request) ? named : named.addTags(MAY_BE_RESENT_UNNOTICED)).build();
    }

    public static boolean isReattachable(ExecutePlanRequest request) {
        return request.getRequestOptionsList().stream()
                .anyMatch(option -> option.getReattachOptions().getReattachable());
    }

    /** Empty unless a recent operation of this gateway's has published a version, or found one under its key. */
    public static Optional<Long> lastVersionSavedBy(String sessionId, String operationId) {
        return Optional.ofNullable(SAVED_VERSIONS.getIfPresent(List.of(sessionId, operationId)));
    }

    /**
     * For a write to files that begins on this thread. The result notes that its operation is about to commit, and fails if
     * the client has had its answer. An adaptive plan commits on another thread than the one that an interrupt stops.
     */
    public static Runnable beforeFileCommit() {
        Optional<ConnectExecution> served = ConnectExecution.servedByThisThread(
                        SparkSession.active().sparkContext())
                .filter(execution -> !execution.isAnswered());
        return () -> served.ifPresent(execution -> {
            var request = (ExecutePlanRequest) execution.request();
            FILE_COMMITS.put(List.of(request.getSessionId(), request.getOperationId()), true);
            if (execution.isAnswered()) {
                throw new CodedException(ErrorCode.CANCELLED, "The client has been told that the request has failed.");
            }
        });
    }

    public static boolean mayHaveCommittedFiles(String sessionId, String operationId) {
        return FILE_COMMITS.getIfPresent(List.of(sessionId, operationId)) != null;
    }

    /** For each statement that is parsed. A request's own comes first, and those within it are part of its work. */
    static void refuseRepeatThatIgnoresKey(SparkSession session, LogicalPlan parsed, boolean changesStore) {
        if (HAS_PARSED.get() || !ConnectExecution.ownsThisThread()) {
            return;
        }
        HAS_PARSED.set(true);
        boolean honoursKey = changesStore
                || parsed instanceof Call call
                        && call.procedure() instanceof UnresolvedProcedure procedure
                        && HONOURS_KEY
                                .matcher(procedure.nameParts().mkString("."))
                                .matches();
        boolean isRepeat = requestOf(session).orElseThrow().getTagsList().contains(REPEAT);
        if (isRepeat && !honoursKey && (parsed instanceof CompoundBody || !StatementKind.isQuery(parsed))) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "A key can repeat only a single load or change of the store, so this has not been run again. Wait until CALL queries() no longer lists the first attempt, and look what it has done.");
        }
    }

    /** That of this thread's next change. Empty only in an embedded session that has chosen none. */
    static Optional<Key> next(SparkSession session) {
        return first(session).map(key -> {
            int earlier = usesOf(key);
            return earlier == 0 ? key : new Key(key.text() + "/" + (earlier + 1), key.isRecent());
        });
    }

    /** For a change that has no key of its own, and that would do harm twice. */
    static void refuseIfResentUnnoticed(SparkSession session) {
        if (requestOf(session)
                .filter(request -> request.getTagsList().contains(MAY_BE_RESENT_UNNOTICED))
                .isPresent()) {
            throw new CodedException(
                    ErrorCode.BAD_OPTION,
                    "With reattachable execution off, this client could send a change twice. Turn it on, or give the change a key, as in CALL change('INSERT ...', key => 'k').");
        }
    }

    /** Follows each change, with or without a key of its own. One that has failed may have used its key too. */
    static void advance(SparkSession session, Optional<Long> savedVersion) {
        first(session).ifPresent(key -> USES.set(new Uses(key.text(), usesOf(key) + 1)));
        savedVersion.ifPresent(version -> requestOf(session)
                .ifPresent(request ->
                        SAVED_VERSIONS.put(List.of(request.getSessionId(), request.getOperationId()), version)));
    }

    private static Optional<Key> first(SparkSession session) {
        Optional<ExecutePlanRequest> request = requestOf(session);
        Collection<String> tags =
                request.isPresent() ? request.get().getTagsList() : CollectionConverters.asJava(session.getTags());
        return tags.stream()
                .filter(tag -> tag.startsWith(TAG))
                .findFirst()
                .map(tag -> new Key(tag.substring(TAG.length()), false))
                // Spark refuses a request that names another gateway's side of its session.
                .or(() -> request.map(
                        named -> new Key(named.getOperationId(), named.hasClientObservedServerSideSessionId())));
    }

    private static int usesOf(Key key) {
        return USES.get().key().equals(key.text()) ? USES.get().count() : 0;
    }

    /** It is remembered, since Spark forgets the execution of a client that has left. */
    private static Optional<ExecutePlanRequest> requestOf(SparkSession session) {
        if (REQUEST.get() == null && ConnectExecution.ownsThisThread()) {
            REQUEST.set((ExecutePlanRequest)
                    ConnectExecution.ofThisThread(session.sparkContext()).request());
        }
        return Optional.ofNullable(REQUEST.get());
    }
}
